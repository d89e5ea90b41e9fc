"""What a rank's command may be wrapped in."""

from .lab import ROOT

WRAPPERS = {
    "none": [],
    "shell": ["sh", "-c", '"$@"; exit $?', "-"],
    "tee": ["bash", "-c", 'set -o pipefail; "$@" | tee "copy.${FERRY_RANK}" | cat', "-"],
    "time": ["/usr/bin/time", "-o", "/dev/null", "timeout", "3000"],
    "substitution": ["bash", "-c", '"$@" 2> >(cat >&2); s=$?; wait $!; exit $s', "-"],
    "monitor": [
        "bash",
        "-c",
        'while sleep 0.2; do date >>"$TMPDIR/seen"; done >/dev/null 2>&1 & "$@"; s=$?; kill $!; exit $s',
        "-",
    ],
    "script": [
        "bash",
        "-c",
        'for i in 1 2 3 4 5 6; do sleep 0.3; done; "$@" <&0 & wait $!; s=$?; '
        "for i in 1 2 3 4 5 6; do sleep 0.3; done; exit $s",
        "-",
    ],
    "python": ["python3", "-c", "import subprocess, sys; sys.exit(subprocess.call(sys.argv[1:]))"],
}

_LAGGING = "sed -u '$e sleep 2'"  # prints the last line 2 s after the program has ended
PACKED_LINES = 100000
# These leave a process behind, which mpirun waits for, since it has the rank's output open.
ENDINGS = {
    "filter": ["bash", "-c", f'exec "$@" > >({_LAGGING})', "-"],
    "exec-tee": ["bash", "-c", f'exec > >(tee "copy.$FERRY_RANK" | {_LAGGING}) 2> >(cat >&2); "$@"', "-"],
    "background": [
        "bash",
        "-c",
        f'"$@" || exit; (sleep 2; seq {PACKED_LINES} | gzip >{ROOT}/records/packed.$FERRY_RANK) &',
        "-",
    ],
}
