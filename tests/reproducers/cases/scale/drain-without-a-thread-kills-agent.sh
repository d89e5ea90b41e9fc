# A drain of a node on which the user can start no more threads killed the node's agent, and so the job.
# MUST NOT HARM: the drain may fail, as it does with one thread to spare. The job ends with 0 and the right digest.
# The limit here is `ulimit -u`. A control group's pids.max, as from systemd's TasksMax, does the same.
# CONTROL=1 has the limit, and no drain.
# SECONDS: 300
# CPUS: 2
. "$CASES/fleet.bash"
python_case
