# MUST NOT HARM: rank 0 makes a staged directory private, and rank 1 uses it. Their node is drained.
# Rule: rank 1 finds that mode afterwards.
stage() { mkdir -m 755 out; }
. "$CASES/obey.bash"
start -n 2 ./program
as 0 "chmod 700 out"
as 1 "stat -c %a out"
drain 0
as 1 "stat -c %a out"
finish
must_not_harm 700 700
