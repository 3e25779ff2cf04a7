//! `hawser samba-config`: a share for `smb.conf`. `docs/windows.md` explains it.

use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::Result;

use crate::args::BadUsage;

#[derive(clap::Args)]
pub(crate) struct Share {
    /// The node's mount point, as given to `hawser serve`
    #[arg(long, value_name = "DIR")]
    mount: PathBuf,
    /// What Windows users see after the server's name
    #[arg(long, value_name = "NAME", default_value = "hawser", value_parser = share_name)]
    share: String,
    // Gains the parts of a Windows list that a POSIX list cannot hold: 174 of 216 smbtorture cases pass,
    // against 169 (docs/windows.md). Off because the lists hold Windows ids, which differ between servers
    // that share no domain, and a vessel may have none. Turn it on when all sites share one. See
    // journal/samba.md.
    /// Keep Windows access lists exactly. Every site's Samba must then be in the same domain
    #[arg(long)]
    windows_acls: bool,
}

pub(crate) fn print_config(share: Share) -> Result<()> {
    Ok(std::io::stdout().write_all(config(share)?.as_bytes())?)
}

pub(crate) fn config(Share { mount, share, windows_acls }: Share) -> Result<String> {
    if let Some(found) = hawser_fs::locate(&mount)?
        .filter(|found| !hawser_fs::without_links(&mount).is_ok_and(|it| it == found.mountpoint))
    {
        let (folder, top) = (mount.display(), found.mountpoint.display());
        return Err(BadUsage(format!(
            "{folder} is a folder in the tree, and only the whole can be shared; give --mount {top}"
        ))
        .into());
    }
    let (mount, acl_module) = (plain_path(&mount)?, if windows_acls { "acl_xattr " } else { "" });
    Ok(format!(include_str!("samba.conf"), share = share, mount = mount, acl_module = acl_module))
}

/// An absolute path that is safe between single quotes.
pub(crate) fn plain_path(path: &Path) -> Result<String> {
    let path = std::path::absolute(path)?;
    // Samba expands `%`, squeezes spaces, and hands the path to a shell as root.
    let is_plain = |text: &&str| {
        text.chars().all(|c| c.is_alphanumeric() || "/-_.+@ ".contains(c))
            && !text.contains("  ")
            && !text.ends_with(' ')
    };
    let Some(path) = path.to_str().filter(is_plain) else {
        let advice = "use only letters, digits, single spaces and -_.+@";
        return Err(BadUsage(format!("Samba cannot be given the path {}; {advice}", path.display())).into());
    };
    Ok(path.to_owned())
}

fn share_name(text: &str) -> Result<String, &'static str> {
    let is_reserved = ["global", "homes", "printers", "ipc$"].contains(&text.to_lowercase().as_str());
    let valid =
        (1..=80).contains(&text.len()) && text.chars().all(|c| c.is_alphanumeric() || "-_$".contains(c));
    if is_reserved {
        return Err("Samba keeps that name for itself; expected another, such as ships");
    }
    valid.then(|| text.to_owned()).ok_or("expected letters, digits, - and _, such as ships")
}
