# MUST MOVE: as stuck-stranger-near-files, but the rank keeps making, mapping and closing removed files.
# Rule: the drain succeeds with no option, and the job ends with 0 and the undisturbed output.
HOLDS='import mmap, tempfile, threading
def work():
    while True:
        with tempfile.TemporaryFile(dir=\"disk\") as file:
            file.truncate(8 << 20)
            with mmap.mmap(file.fileno(), 0) as pages:
                for turn in range(20): pages[::4096] = bytes(2048); pages.madvise(mmap.MADV_DONTNEED)
if MPI.COMM_WORLD.rank == 1: threading.Thread(target=work, daemon=True).start()'
. "$CASES/stuck-stranger.bash"
start_stranger on_node 1
drain 1
end_stranger
finish
must_move result result
