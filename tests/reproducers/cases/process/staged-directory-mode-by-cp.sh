# MUST NOT HARM: cp -a gives a staged directory mode 700.
# Rule: the rank finds that mode after a drain, or the drain exits 1.
stage() { mkdir -m 755 job; }
. "$CASES/obey.bash"
(umask 077; mkdir input; echo one >input/grid)
start -n 1 ./program
as 0 "cp -a $PWD/input/. job/; stat -c %a job"
drain 0
as 0 "stat -c %a job"
finish
must_not_harm 700 700
