# A page stopped changing, and a badge or a refusal did not lead to its file
Status: fixed

**Found by** an independent test of the console in a browser (C7, C9, C12).

**How it showed.** Text in the box for names froze the page. A conflict badge led to the first hundred conflicts. A refusal named only an id.

**Cause.** Redrawing was skipped for the sake of typing, and the others had no path to go by.

**Fix.** A redraw carries the text and the caret over. A badge leads to the conflicts at its path. A refusal names the file.

**Test.** The scenes `deleted` and `changed` of `tools/e2e/tests/browser.py`.

**Cost.** None.
