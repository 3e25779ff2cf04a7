# `rekey` as root locked the service out
Status: fixed

**How it showed.** The node never started again.
**Cause.** The new `identity` belonged to root.
**Fix.** `rekey` and `reset` first become the owner of that file.
**Test.** `tests/defects/recovery/rekey-as-root-locks-the-service-out.sh`. It showed the defect before, and holds now.
**Cost.** None known.
**Review.** Run as root on a lone node of another user: `rekey --new-authority`, `reset --log`, and `seed` after a stop and after a kill. No file became root's, and the node served after each.
