# Starts the smallest Ceph that can stand behind its S3 gateway: one monitor, and one store in memory.
# Arguments: an empty directory, then the S3 key and its secret. It returns with the two left running.
set -eu
dir=$1
export CEPH_CONF=$dir/ceph.conf
fsid=$(cat /proc/sys/kernel/random/uuid)

cat >"$CEPH_CONF" <<END
[global]
fsid = $fsid
mon host = v2:127.0.0.1:3300
public addr = 127.0.0.1
cluster addr = 127.0.0.1
ms bind msgr1 = false
ms async op threads = 1
auth cluster required = none
auth service required = none
auth client required = none
ms mon client mode = crc
run dir = $dir
crash dir = $dir
admin socket =
pid file =
log file = $dir/\$name.log
mon cluster log file = $dir/cluster.log
mon data = $dir/mon
mon data avail crit = 0
paxos propose interval = 0.05
osd data = $dir/osd
osd objectstore = memstore
memstore device bytes = 8589934592
osd crush chooseleaf type = 0
osd pool default size = 1
osd pool default pg num = 1
osd pool default pg autoscale mode = off
osd op num shards = 1
rgw data = $dir/rgw
rgw frontends = beast endpoint=0.0.0.0:7480
rgw thread pool size = 16
rgw enable apis = s3
rgw enable lc threads = false
rgw dynamic resharding = false
rgw gc max objs = 1
rgw lc max objs = 1
rgw num control oids = 1
rgw override bucket index max shards = 1
rgw gc obj min wait = 10
rgw gc processor period = 10
END

ip link set lo up
mkdir "$dir/mon" "$dir/osd" "$dir/rgw"
ceph-mon -i a --mkfs
ceph-mon -i a
osd=$(cat /proc/sys/kernel/random/uuid)
ceph osd new "$osd"
ceph-osd -i 0 --mkfs --osd-uuid "$osd"
ceph-osd -i 0
radosgw-admin user create --uid hawser --display-name hawser --access-key "$2" --secret "$3"
