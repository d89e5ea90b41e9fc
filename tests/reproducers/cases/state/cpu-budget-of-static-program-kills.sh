# MUST NOT HARM: a static program has used 3 s of CPU time when it moves. It then allows itself 2 s more than its clock shows, and uses 0.1 s.
# Rule: it gets no SIGXCPU.
cc -O2 -Wall -static -o program "$CASES/$NAME.c" || skip "needs a static C library"
start -n 2 ./program
drain 1
finish
must_not_harm "within its budget"{,}
