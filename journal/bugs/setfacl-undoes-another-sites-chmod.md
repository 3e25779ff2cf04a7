# `setfacl` at one site undoes another site's `chmod`, and opens the folder
Status: fixed

**Found by** an independent test of a firm's daily work.
**How it showed.** at the office root closes Kari's folder with `chmod o-rwx,+t`, and she then saves prices in it. On the vessel she has let Ola write there with `setfacl -m u:ola:rwx`. In either order, those two commands leave the folder closed on a local disk. Here it ends open to all at both sites, and anybody reads the prices.
**Cause,** by reading. fs/src/attributes/mod.rs, set_acl (Acl::changes), sends the new mask as a whole AttrChange::Mode, which holds the stale rest.
**Fix.** A mode that changes together with the access list is logged with the mode that its author saw (`AttrChange::ModeOfList`). It gives back no bit that has been taken away since, and keeps a sticky bit that has been set.
**Test.** `tests/defects/firm/setfacl-undoes-another-sites-chmod.sh`.
**Cost.** A new kind of change, used from level 3 on. Between two plain `chmod`s the later still holds.
