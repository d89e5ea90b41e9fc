# MUST NOT HARM: the job has no TMPDIR, and a rank watches the one that ferry supplies with inotify. Nobody touches its file there.
# Rule: the drain is refused, or the rank gets no event of a change.
build
LAUNCH_UNDER=(env -u TMPDIR)
start -n 2 ./program
drain 1
finish
must_not_harm "rank "{0,1}" has no event"
