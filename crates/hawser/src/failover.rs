//! `hawser samba-failover`: writes all that one node needs to take its turn at the share. `docs/windows.md` explains it.
//!
//! Invariant: it replaces only files that it has made, and looks at all of them before it writes any.

use std::fs;
use std::io::{ErrorKind, Write};
use std::net::IpAddr;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

use crate::escape::say;
use crate::samba::{self, Share, plain_path};

const SIGNATURE: &str = "# Made by `hawser samba-failover`, which may replace it.\n";
const SHARE_FILE: &str = "samba/hawser.conf";

#[derive(clap::Args)]
pub(crate) struct Failover {
    #[command(flatten)]
    share: Share,
    /// The node's data directory
    #[arg(long, value_name = "DIR", env = "HAWSER_DATA", default_value = "/var/lib/hawser")]
    data: PathBuf,
    /// A free address for clients to use, the same on every node, with its network's length: 192.0.2.20/24
    #[arg(long, value_name = "IP/LENGTH", value_parser = address)]
    address: String,
    /// This node's interface on that network
    #[arg(long, value_name = "NAME", value_parser = interface)]
    interface: String,
    /// The same on every node, and unlike that of any other VRRP group on that network
    #[arg(long, value_name = "1..255", default_value = "74")]
    router_id: std::num::NonZeroU8,
    /// Where the system's configuration is
    #[arg(long, value_name = "DIR", default_value = "/etc")]
    etc: PathBuf,
}

pub(crate) fn set_up(Failover { share, data, address, interface, router_id, etc }: Failover) -> Result<()> {
    let (program, data) = (plain_path(&std::env::current_exe()?)?, plain_path(&data)?);
    check_only_root_can_replace(Path::new(&program))?;
    let keepalived = format!(
        include_str!("keepalived.conf"),
        program = program,
        data = data,
        interface = interface,
        router_id = router_id,
        address = address
    );
    let files = [
        (SHARE_FILE, samba::config(share)?),
        ("keepalived/keepalived.conf", keepalived),
        // No client stays connected to a mount that has died, and Samba returns with the node.
        (
            "systemd/system/smbd.service.d/hawser.conf",
            "[Unit]\nPartOf=hawser.service\nAfter=hawser.service\n".into(),
        ),
        ("systemd/system/hawser.service.d/samba.conf", "[Unit]\nWants=smbd.service\n".into()),
    ];
    let files = files.map(|(name, text)| (etc.join(name), text));
    for (path, _) in &files {
        let is_ours = read(path)?.is_none_or(|text| text.starts_with(SIGNATURE.as_bytes()));
        ensure!(
            is_ours,
            "{} was not made by this command, so nothing was written\nhint: move it away",
            path.display()
        );
    }
    let (main, include) =
        (etc.join("samba/smb.conf"), format!("include = {}", plain_path(&etc.join(SHARE_FILE))?));
    let present = read(&main)?.with_context(|| {
        format!("there is no {}\nhint: apt install ./hawser-samba_*.deb keepalived", main.display())
    })?;

    for (path, text) in &files {
        let written = fs::create_dir_all(path.parent().expect("it is under --etc"))
            .and_then(|()| save(fs::File::create(path)?, &[SIGNATURE, text].concat()));
        written.with_context(|| format!("cannot write {}", path.display()))?;
        say!("Wrote {}", path.display());
    }
    if !String::from_utf8_lossy(&present).lines().any(|line| line.trim() == include) {
        let added = fs::File::options()
            .append(true)
            .open(&main)
            .and_then(|file| save(file, &format!("\n{include}\n")));
        added.with_context(|| format!("cannot add to {}", main.display()))?;
        say!("Added a line to {}", main.display());
    }
    say!("Now run: systemctl daemon-reload && systemctl restart smbd keepalived");
    Ok(())
}

/// keepalived runs the program as root. If others could replace that, it would skip the check, and keep the address on a node that is ill.
fn check_only_root_can_replace(program: &Path) -> Result<()> {
    for path in program.ancestors() {
        let found = fs::metadata(path).with_context(|| format!("cannot examine {}", path.display()))?;
        let others_write = if found.gid() == 0 { 0o002 } else { 0o022 };
        let is_sticky = found.is_dir() && found.mode() & 0o1000 != 0;
        ensure!(
            found.uid() == 0 && (is_sticky || found.mode() & others_write == 0),
            "others than root can change {}, so keepalived would not run this program\nhint: install it as /usr/bin/hawser, and run that",
            path.display()
        );
    }
    Ok(())
}

fn save(mut file: fs::File, text: &str) -> std::io::Result<()> {
    file.write_all(text.as_bytes()).and_then(|()| file.sync_all())
}

fn read(path: &Path) -> Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        read => read.map(Some).with_context(|| format!("cannot read {}", path.display())),
    }
}

fn address(text: &str) -> Result<String, &'static str> {
    let parse = |(ip, length): (&str, &str)| Some((ip.parse::<IpAddr>().ok()?, length.parse::<u8>().ok()?));
    let parsed = text.trim().split_once('/').and_then(parse);
    let valid = parsed.filter(|(ip, length)| (1..=if ip.is_ipv4() { 32 } else { 128 }).contains(length));
    let (ip, length) = valid.ok_or("expected an address and a length, such as 192.0.2.20/24")?;
    let is_whole_network = match ip {
        IpAddr::V4(ip) if length < 31 => [0, u32::MAX << length].contains(&(ip.to_bits() << length)),
        _ => false,
    };
    match is_whole_network || ip.is_unspecified() || ip.is_multicast() {
        true => {
            Err("that stands for a whole network; expected one free address in it, such as 192.0.2.20/24")
        }
        false => Ok(format!("{ip}/{length}")),
    }
}

fn interface(text: &str) -> Result<String, &'static str> {
    let valid =
        (1..16).contains(&text.len()) && text.chars().all(|c| c.is_ascii_alphanumeric() || "-_.".contains(c));
    valid.then(|| text.to_owned()).ok_or("expected a name that `ip link` shows, such as eth0")
}

#[cfg(test)]
mod tests {
    #[test]
    fn keepalived_is_given_no_program_that_others_can_replace() {
        let dir = tempfile::tempdir().unwrap();
        std::fs::set_permissions(&dir, std::os::unix::fs::PermissionsExt::from_mode(0o777)).unwrap();
        std::fs::write(dir.path().join("hawser"), "").unwrap();
        let error = super::check_only_root_can_replace(&dir.path().join("hawser")).unwrap_err();
        assert!(error.to_string().starts_with("others than root can change"), "{error}");
        super::check_only_root_can_replace("/usr/bin/env".as_ref()).unwrap();
    }

    #[test]
    fn the_shares_address_is_one_that_a_machine_can_have() {
        for text in ["192.0.2.0/24", "192.0.2.255/24", "0.0.0.0/8", "224.0.0.18/24", "::/64"] {
            assert!(super::address(text).is_err(), "{text}");
        }
        for text in ["192.0.2.20/24", "192.0.2.0/16", "192.0.2.0/32", "2001:db8::20/64"] {
            assert_eq!(super::address(text).as_deref(), Ok(text));
        }
    }
}
