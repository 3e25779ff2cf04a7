# `setfacl` at one site undoes another site's `chmod`, and opens the folder
Status: open

**Found by** an independent test of a firm's daily work.
**How it showed.** at the office root closes Kari's folder with `chmod o-rwx,+t`, and she then saves prices in it. On the vessel she has let Ola write there with `setfacl -m u:ola:rwx`. In either order, those two commands leave the folder closed on a local disk. Here it ends open to all at both sites, and anybody reads the prices.
**Cause,** by reading. fs/src/attributes/mod.rs, set_acl (Acl::changes), sends the new mask as a whole AttrChange::Mode, which holds the stale rest.
**Fix.** None has been tried.
**Test.** `tests/defects/firm/setfacl-undoes-another-sites-chmod.sh`, which is expected to fail.
