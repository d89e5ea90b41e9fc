# A drain that is called off has taken the news of a failed write. The rank's fsync then succeeds, and the job exits 0 with a damaged result.
# MUST NOT HARM: a rank that closes a file, and later opens it to sync it, hears of the failure as it does without a drain.
# Cause: a pass calls fsync on the closed files that it has sent, and only logs the error (image/local/originals_sync.cpp). The kernel tells a new descriptor only once.
# In a control run there is no drain.
# SECONDS: 300
. "$CASES/kit.bash"
in_lab <<'END'
from kit import *

SIZE = 8 << 20
job = Job(nodes=2, rates=["200mbit"], own_kernels=True)
pool = Path(os.environ["SCRATCH"], "pool")
inside = f"nsenter -t {job.hosts['n0'].init} -m"
shell(f"""mount --mkdir -t tmpfs pool {pool}; mkfs.ext4 -q -b 4096 -m 0 {pool}/image 128M
          fallocate -l 128M {pool}/image; device=$(losetup -f --show {pool}/image)
          {inside} mount -o commit=600,noinit_itable $device {job.lab.directory}; losetup -d $device
          {inside} sh -c 'cd {job.lab.directory}; rmdir lost+found; chown {NOBODY}:{NOBODY} .'""")
job.launch(1, mebibytes=200)
job.do("put('result', '')")
shell(f"""{inside} sh -c 'cd {job.lab.directory}; sync -f .; fstrim .'
          mount -o remount,size=$(du -k {pool}/image | cut -f1)k {pool}""")  # a thin pool that is full
job.do(f"with open('result', 'wb') as result: result.write(b'x' * {SIZE})")
if not CONTROL:
    drain = job.aside(lambda: job.ferry("drain", "n0", must=None))
    job.await_log("local files are sent")
    job.ferry("cancel")
    drain.join()
heard = job.do("result = os.open('result', os.O_RDONLY); os.fsync(result); os.close(result)")
shell(f"mount -o remount,size=256M {pool}")
status = job.finish()
with open(job.path("n0", "result"), "rb") as result:
    os.posix_fadvise(result.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
whole = job.sh("n0", "tr -cd x <result | wc -c").split()[-1]
print(heard, status, whole, re.findall(".*write out.*", job.logs()), flush=True)
if status != 0 or not heard and whole != str(SIZE):
    fail(f"fsync gave {heard or 'no error'}, the job exited {status}, and {whole} of the result's {SIZE} bytes can be read")
ok()
END
