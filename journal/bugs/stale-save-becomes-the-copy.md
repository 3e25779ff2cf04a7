# A stale editor's save becomes the copy, where it should take the name
Status: open

**How it showed.** Seed 2000081200 of the simulator (`Posix`), whose history also fails at db4aeda. Both versions are kept.
**Cause.** Not traced. The file has several forks, and the editor counts as stale as in [one-site-makes-needless-copy](one-site-makes-needless-copy.md).
**Fix.** None has been tried.
**Test.** `tests/defects/simulated/stale-save-becomes-the-copy.sh`, which is expected to fail.
**Cost.** None.
