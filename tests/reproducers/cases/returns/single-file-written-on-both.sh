# An ordinary user's single file outside the roots is written by a moved rank, and by somebody on the first node. No name can be made beside it.
# Rule (local-files.md): both versions stay, and the status is not 0. `ferry recover` exits 0 once the user has taken the job's. In a control run only the rank writes.
AS_USER=1
. "$CASES/machines.bash"
make_machines 2
inside $N0 sh -ec "echo first >/var/model; chown $OWNER /var/model"
WORK=/scratch start_job -n 1 --spares 1 "${SHARED[@]}"
rank 0 true
must_drain $N0
rank 0 'echo moved >/var/model'
control || on $N0 'echo stayed >/var/model'
end_job
if control; then [[ $(on $N0 'cat /var/model') == moved ]] && must_be_right; fail "the result is not at home"; fi
((JOB_STATUS != 0)) && grep -q /var/model "$ERR" || fail "the job ended with $JOB_STATUS: $(tail -1 "$ERR")"
[[ $(on $N0 'cat /var/model') == stayed ]] || fail "the first node's version is lost"
[[ $(inside $N1 find /var /scratch -path '*/tree/model' -exec cat {} +) == moved ]] || fail "the job's version is lost"
! recover || fail "recover exited 0 beside two versions: $SAID"
on $N0 'echo moved >/var/model'
recover || fail "recover exited $RECOVER_STATUS: $SAID"
ok
