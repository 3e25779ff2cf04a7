# Three rules for old disks
