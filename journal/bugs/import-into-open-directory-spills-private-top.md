# A private directory's files were imported into an open one that was already there
Status: fixed

**How it showed.** `import /old/kari --to home/kari` left `home/kari` 0755, and said nothing.

**Cause.** An existing destination was never compared with the source's top.

**Fix.** The import stops unless the destination keeps out everybody whom the top does. See
[import-lets-user-take-over-directory](import-lets-user-take-over-directory.md).

**Test.** `tests/defects/admitted/import-into-open-directory-spills-private-top.sh` failed before and passes now.

**Cost.** Such an import needs a new directory, or a `chmod` first.

**Review.** An independent review tried tops that are closed by their group, by an access list or by mode 0711, and destinations that are another
user's or are opened by a list. All were refused. It found [import-opens-what-precedes-its-directory](import-opens-what-precedes-its-directory.md).
