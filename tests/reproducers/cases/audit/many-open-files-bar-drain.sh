# Eight ranks that append to the same 200 files cannot be drained, and the drain says falsely that a rank has exited.
# MUST MOVE: each rank is well within the limit of 1,024 descriptors.
# Cause: the agent opens all of each rank's written files at once to sync them (FileTable::open_written), and has no descriptor left.
# In a control run the agents' limit is higher.
# SECONDS: 300
. "$CASES/kit.bash"
in_lab <<'END'
import resource

from kit import *

CONTROL or resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
job = Job(nodes=2, own_kernels=True)
job.launch(8)
job.do("logs = [os.open(f'log.{n}', os.O_WRONLY | os.O_CREAT | os.O_APPEND) for n in range(200)]")
job.do("def each_step(): [os.write(log, b'x') for log in logs]")
drain = job.ferry("drain", "n0", must=None)
status = job.finish()
if drain["status"] != 0 or status != 0:
    fail(f"the drain exited {drain['status']}, and the job {status}: {drain['errors']}")
ok()
END
