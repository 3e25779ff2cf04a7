# Superseded nodes send everything through a paused link
Status: fixed

**Found by** an independent test of the fleet's commands.

**How it showed.** Old nodes ashore, with nothing unsent, sent a paused vessel all that it lacked.

**Cause.** A delivery took every version that the receiver lacked, and never looked at the rules.

**Fix.** All but the unsent saves is refused while either end is paused, unless both are one site. The old nodes say why, and try other sites.

**Test.** `tests/defects/members/delivery-sends-everything-through-paused-link.sh`.

**Cost.** They may have to be kept until the pause ends. Unsent saves still cross a pause, and a delivery still ignores budgets, `--cap` and `--wait`.
