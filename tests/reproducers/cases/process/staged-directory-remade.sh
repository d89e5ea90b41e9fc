# MUST NOT HARM: a rank removes a staged, empty directory, makes it anew as a private one, and writes there.
# Rule: it finds that mode after a drain, or the drain exits 1.
stage() { mkdir -m 755 job; }
. "$CASES/obey.bash"
start -n 1 ./program
as 0 "rm -r job; umask 077; mkdir job; echo x >job/a"
drain 0
as 0 "stat -c %a job"
finish
must_not_harm 700
