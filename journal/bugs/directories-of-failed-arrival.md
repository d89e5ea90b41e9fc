# A loss of power left a move's directories at the destination

**Symptom.** A destination lost power before the commit, and came back. A later move there was refused, because only that node had a directory that the rank had since removed. If the rank
still had the directory, the move succeeded, and its mode became 700.

**Cause.** An arrival makes its directories under their real names, and only its agent and keeper knew which those were. After a boot they passed for the node's own.

**Fix.** They have [a mark](directory-of-mode-1700.md) until they are published. A later arrival removes such a directory if it is older than the agent and holds only the hidden files of a dead arrival.

**Cost.** Two more calls for each new directory.

**Test.** `tests/system/test_power_loss.py -k bars_no_later_move`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
