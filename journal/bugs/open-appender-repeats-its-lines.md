# A program that keeps a log open can leave its lines in both sides of a conflict
Status: tried and failed

**How it showed.** A program synced three lines, which [went to its site's own side](../appending-at-two-sites.md), and left a fourth unsaved for 40 s. That made a third side, with the other site's old lines and all four. So did a line that closely followed another program's. Nothing is lost.
**Cause.** Its handle keeps the file as it has seen it: the other side, and its own lines. A save that cannot go to the own side saves that.
**Since.** 51a61d31 does not do it. The same story leaves three sides there too, but each of the program's lines once.
**Mended.** The save after 20 s now goes to the own side, if that has the name. The story then leaves two sides.
**What is left.** That save while another side has taken the name again, and each other reason for an ordinary append, such as another program's at that moment. A first version sent every save to the own side. It passed the story too, but a timer would then move the name, [which endangers a merge](merged-log-loses-a-side.md), and a full stage would publish part of a write.
**Test.** `tests/defects/wishes/idle-appender-repeats-its-lines.sh`, for what is mended.
