# MUST NOT HARM: as root-stores-to-system-tmpfs, where the kernel does not tell who changes what, as in a container.
# Rule: a drain succeeds while the file has only been read. After the store, it is refused by name.
INPUT=0
printf '#!/bin/sh\nexec /usr/bin/python3 -I "%s" fanotify_init EPERM "%s" "$@"\n' "$HERE/../system/harness/deny_call.py" "$FERRY" >"$SCRATCH/ferry"
chmod +x "$SCRATCH/ferry"
FERRY=$SCRATCH/ferry
. "$CASES/system_disks.bash"
in_rank ': <>/var/mail/app/input'
drain 0 || fail "an unchanged file refused the drain: $(drain_complaint)"
refuses_after "python3 -c 'import mmap, sys; f = open(sys.argv[1], \"r+\"); mmap.mmap(f.fileno(), 1)[0] += 1'" /var/mail/app/input
finish
must_not_harm
