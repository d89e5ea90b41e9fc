# As script-reads-old-restart-from-cache, on the kernel's NFS with default mount options, on the emulated machines of tests/lab.
# MUST MOVE. NFS=3 takes that version in place of 4. It needs the lab's packages, which `make lab-short` fetches.
need qemu-system-x86_64
export FERRY_BUILD=${FERRY%/bin/ferry}
[[ -e $FERRY_BUILD/lab/contents ]] || skip "needs the packages of the lab"
build segment.c
chmod 755 "$SCRATCH"
PYTHONPATH=$HERE/../system:$HERE/../lab /usr/bin/python3 "$CASES/segments_on_nfs.py" 2>"$ERR" >"$OUT" || fail "set-up: $(tail -1 "$ERR")"
JOB_STATUS=0
must_be_right "from day 100" "the script reads day 200" "from day 200"
