# MUST MOVE: a process that can reach the rank's open file, and has not mapped it, waits for a hung file server with its mappings locked.
# The rank also has a removed file, a memfd and anonymous shared memory.
# Rule: the drain succeeds with no option, and the job ends with 0 and the undisturbed output.
HOLDS='import mmap, tempfile
files = [tempfile.TemporaryFile(dir=\"disk\"), open(os.memfd_create(\"own\"), \"r+b\")]
for file in files: file.write(bytes(1 << 20)); file.flush()
maps = [mmap.mmap(number, 1 << 20) for number in (-1, files[1].fileno(), files[1].fileno())]
for each in maps: each[0] = 1'
. "$CASES/stuck-stranger.bash"
start_stranger on_node 1
drain 1
end_stranger
finish
must_move result result
