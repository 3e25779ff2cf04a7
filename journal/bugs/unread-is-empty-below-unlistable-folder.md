# `unread` is empty beneath a folder that cannot be listed
Status: fixed

- **Found by** an independent test of a firm's access rights.
- **How it showed.** Under a `home` of mode 0711, a user was shown no record in her own home, and the list called itself complete.
- **Cause.** Every directory from the top had to be listable, also those whose next name the caller had typed.
- **Fix.** Those need only be passable, for `unread`, `conflicts` and `resolve`. A list that still withholds one of the caller's own records says that it is incomplete.
- **Test.** `tests/defects/firm/unread-is-empty-below-unlistable-folder.sh`.
- **Cost.** None.
