# MUST MOVE: the site has job_container/tmpfs, with its BasePath on the scratch disk. No rank of an ordinary user can move: "cannot mount /tmp at the destination".
# In the control run the BasePath is on a disk that only root can write. The dry run passes.
# Cause: find_aliases() in src/image/local/roots.cpp takes /tmp for a second name of BASE/NODE/JOB/.JOB by the mount table alone. That lies behind root's closed directory, and does not travel.
. "$CASES/site.inc"
