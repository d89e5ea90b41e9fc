# A job is stopped between two waves. Its ranks write one checkpoint and rename it over the last. The new one has a hole, the old one is gone, and ferry says nothing.
# MUST NOT HARM: the name has a whole checkpoint, the old or the new.
# Promise: no rank can see that waves have parted its group.
# Cause: the job's end opens the gates on both nodes (Parting::on_job_end), so each half writes a file of its own. The rename leaves no conflict to report.
# In a control run the drain has one commit.
# SECONDS: 300
. "$CASES/kit.bash"
in_lab <<'END'
from kit import *

job = Job(nodes=2, rates=["100mbit"], own_kernels=True)
job.launch(4, mebibytes=20)
job.do("put('restart', 'a' * 16)", [0])
job.do("""
import atexit, signal

def save():
    draft = os.open('restart.tmp', os.O_WRONLY | os.O_CREAT)
    os.pwrite(draft, b'bbbb', 4 * (3 - rank))
    os.fsync(draft)
    os.close(draft)
    MPI.COMM_WORLD.barrier()
    if rank == 0:
        os.rename('restart.tmp', 'restart')

def on_term(*_):
    global done
    done = True

atexit.register(save)
signal.signal(signal.SIGTERM, on_term)
""")
job.aside(lambda: job.ferry("drain", "n0", "--method", "pre-copy" if CONTROL else "waves", must=None))
time.sleep(2) if CONTROL else job.await_log(r"rank \d to n1: committed")
stop = job.ferry("stop", must=None)
wait(job.ended.is_set, "end of the job")
found = {name: job.read("n0", name) for name in job.files("n0")}
print(job.said(), found, flush=True)
if found["restart"] not in ("a" * 16, "b" * 16):
    fail(f"the stop exited {stop['status']} and the job {job.launcher.event['status']}, and n0 has {found}")
ok()
END
