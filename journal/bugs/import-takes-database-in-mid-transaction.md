# `import` took a database without a journal that was made after its folder was listed
Status: fixed

**Found by** an independent test of the fixes.
**How it showed.** The tree had a part of a transaction that was rolled back, after exit 0.
**Cause.** Logs were looked for only among the listed names.
**Fix.** They are looked for when the database is reached. `import --mirror` still has the fault.
**Test.** `tests/defects/import/import-takes-database-in-mid-transaction.sh`, which failed without the fix.
**Cost.** Three more lookups in the source for each name.
