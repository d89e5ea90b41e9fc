# MUST NOT HARM: a job of root's reads and then changes a file on a tmpfs of the system's, through a mapping.
# Rule: the drain is refused by name.
INPUT=0
. "$CASES/system_disks.bash"
refuses_after "python3 -c 'import mmap, sys; f = open(sys.argv[1], \"r+\"); mmap.mmap(f.fileno(), 1)[0] += 1'" /var/mail/app/input
finish
must_not_harm
