# MUST NOT HARM: a rank that has moved once removes its directory `out`. The next spare has an earlier job's `out`.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
stage() { (($1 != 2)) || { mkdir out; echo "an earlier job's" >out/result; }; }
. "$CASES/obey.bash"
start -n 1 ./program
as 0 'echo log >log; mkdir out; echo 1 >out/part'
drain 0 --to 127.0.0.11
as 0 'rm -r out'
drain 0 --to 127.0.0.12
as 0 'mkdir -p out; echo mine >>out/result; cat out/*'
finish
must_not_harm mine
