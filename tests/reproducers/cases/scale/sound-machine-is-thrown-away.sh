# A borrowed machine is released again if any other node is out of touch when it comes, so its notice ends in crowding.
# MUST MOVE: a node has a notice of 40 s, a machine takes 18 s to boot, and a third node is silent for 7 s just then.
#   The ranks go to that machine, and no other is borrowed. In a storm the job's own changes of parent and root do the same.
# Cause: Borrowing::perform (src/cli/watch/borrowing.cpp:65) releases the machine after any failure of `ferry replace`, also
#   after those that say "repeat". find_objection (src/protocol/tree/vacancy.cpp:37) refuses while any rank is out of touch, since
#   it "may have moved there", even for a vacant place. Member::replace (member.cpp:135) refuses while the root changes.
# CONTROL=1 leaves out the silence.
# SECONDS: 300
# CPUS: 10
. "$CASES/fleet.bash"
python_case
