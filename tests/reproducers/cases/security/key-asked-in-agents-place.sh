# NO DRAIN: someone who can forge packets in srun's streams asks for the key before the agent does. He is another user of the cluster.
# Rule: he gets no answer, and the job runs. A wrapper round srun plays him. In a control run he asks nothing.
. "$CASES/others.bash"
start_slurm
mkdir bin
cat >bin/srun <<END
#!/bin/bash
((${CONTROL:-0})) || ${STRANGER[*]} /usr/bin/python3 -c "\$(<$CASES/key-asked-in-agents-place.py)" "\$@" && touch $PWD/asked
exec $(command -v srun) "\$@" < <(exec tee $PWD/answers)
END
chmod +x bin/srun
PATH=$PWD/bin:$PATH salloc -Q -N1 "$FERRY" run --bind-to none -n 1 echo done >"$OUT" 2>"$ERR"
JOB_STATUS=$?
[[ -e asked ]] && await 10 test -s answers || fail "set-up: nobody asked, or nobody was answered: $(complaint)"
grep -q "^09$(printf %062d 0) " answers && fail "the launcher has encrypted the root key to the forger's public key"
must_be_right done
