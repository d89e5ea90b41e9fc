# MUST MOVE: as stuck-stranger-maps-file, but the rank has mapped the same page.
HOLDS='import mmap
page = mmap.mmap(os.open(f\"disk/result.{MPI.COMM_WORLD.rank}\", os.O_RDWR), 0); page[0]'
. "$CASES/stuck-stranger-maps-file.sh"
