# NO DRAIN: ferry-privileged-keeper fails after it has raised its capabilities, and its standard error is a pipe that is full.
# Rule: it writes to its caller's descriptors only once it has no capability left.
control && skip "has no control"
. "$CASES/site.bash"
/usr/bin/python3 - $KEEPER >"$OUT" <<'END' || fail "set-up: the keeper did not get to its complaint"
import fcntl, os, subprocess, sys, time
reader, writer = os.pipe()
os.write(writer, bytes(fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ)))
command = f'exec {sys.argv[1]} 0 a b host -9000000000000000000 0 3</dev/null 4</dev/null 5</dev/null'  # no such clock
keeper = subprocess.Popen(["setpriv", "--reuid", "1", "--regid", "1", "--clear-groups", "sh", "-c", command], stderr=writer)
while not open(f"/proc/{keeper.pid}/syscall").read().startswith("1 0x2 "):
    assert keeper.poll() is None
    time.sleep(0.05)
print(*(int(line.split()[1], 16) for line in open(f"/proc/{keeper.pid}/status") if line[:6] in ("CapPrm", "CapEff")))
keeper.kill()
END
[[ $(<"$OUT") == "0 0" ]] || fail "it writes with the capabilities $(<"$OUT")"
ok
