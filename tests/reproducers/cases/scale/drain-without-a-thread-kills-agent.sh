# A drain of a node on which the user can start no more threads kills the node's agent, and so the job.
# MUST NOT HARM: the drain may fail, as it does with one thread to spare. The job ends with 0 and the right digest.
# Cause: CpuShare::can_be_raised (src/agent/moves/source/cpu_share.cpp:19) calls std::async, which throws if there is no
#   thread. DrainDriver::sample (src/agent/moves/drain_driver.cpp:135) calls it on the loop, where nothing catches that.
# The limit here is `ulimit -u`. A control group's pids.max, as from systemd's TasksMax, does the same.
# CONTROL=1 has the limit, and no drain.
# SECONDS: 300
# CPUS: 10
. "$CASES/fleet.bash"
python_case
