# Root's cleaner removes large files on the spare. Output that the rank has made since its move is lost, with its early copy at home, and the status is 0.
# MUST NOT HARM, or be loud: limits.md says that a cleaner which goes by size is noticed, and chapter 9 that the job then stops with 125.
# Cause: decoys are made only for the files that arrive (image/local/decoys.cpp), so this counts as the rank's removal.
# In a control the output is older than the move.
. "$CASES/../audit/kit.bash"
CASES=$CASES/../audit in_lab <<'END'
from kit import *

job = Job(nodes=2)
job.launch(1)
job.do("put('namelist', 'days = 9')")
write = "put('history.nc', 'x' * 2000000)"
if CONTROL:
    job.do(write)
job.ferry("drain", "n0")
if not CONTROL:
    job.do(write)
wait(lambda: job.read("n0", "history.nc"), "early copy")
job.hosts["n1"].spawn("find", job.lab.directory, "-type", "f", "-size", "+1M", "-delete", uid=0).wait()
time.sleep(3)
status = job.finish()
if status == 0 and not job.read("n0", "history.nc"):
    fail(f"the job ended with 0, and n0 has only {job.files('n0')}")
ok()
END
