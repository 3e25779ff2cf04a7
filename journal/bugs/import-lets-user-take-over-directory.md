# A second import handed a directory to whoever had made that name on the old server
Status: fixed

**How it showed.** Ola made an empty directory on the old server with the name of Kari's in the tree. After the next import hers was his.

**Cause.** `Tree::import` gave any existing directory the source's owner, mode and lists.

**Fix.** An import changes nobody's rights. A directory that is there with other access is reported, and all beneath it is left out. The
check on the way to each shipment now covers access lists too. A directory that the source has not described yet is made as a *placeholder*:
the importer's, 0700, and marked by an attribute that holds its name. Only that takes the source's attributes, so an archive that lists
contents first still works, also when it is interrupted and run again. A source with a private top is refused if the destination exists and
is more open.

**Test.** `tests/defects/fleet/import-lets-user-take-over-directory.sh` failed before and passes now. Variants are in
`import::an_import_changes_nobodys_rights_and_opens_nothing`.

**Cost.** Data format 13: shipments in the site log changed. A change of a directory's rights on the old server must be repeated by hand.
Directories that an archive never describes stay closed, and are listed. Where contents come before their directory and the tree has that
directory already, they are in it by the time that a difference is reported.
**Review.** An independent review tried directories described late or never, `..`, and paths through a symbolic link, which held. A directory that was
there with another *default* access list was taken for the same, with no error.
