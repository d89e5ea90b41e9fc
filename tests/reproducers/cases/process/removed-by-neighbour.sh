# MUST NOT HARM: rank 1 updates a staged restart file, and after a drain rank 0 of the same node puts it aside. Then a second drain.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
stage() { echo "day 0" >restart; }
. "$CASES/obey.bash"
start -n 2 ./program
as 1 'echo "day 1" >restart'
drain 0 --to 127.0.0.11
as 0 'mv restart restart.done'
drain 0 --to 127.0.0.12
as 0 'echo "restart: $(cat restart 2>/dev/null || echo none)"'
finish
must_not_harm "restart: none"
