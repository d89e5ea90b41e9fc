"""Another user attacks an agent on Debian's kernel, which has no SO_PASSRIGHTS."""

from harness import FERRY, SOURCE, program


def test_a_descriptor_that_is_slow_to_close_does_not_keep_root_from_draining(ferry, site):
    hosts = site(2)
    stop = hosts.nfs(4) / "stop"
    job = hosts.start("-n", 1, "--spares", 1, program("launch/ends"), "never", cwd=stop.parent)
    agent = job.wait_running().node("host0")["pid"]
    host = hosts.hosts["host0"]
    host.change(f"""
        name=$(grep -o 'ferry-agent-[0-9a-f]*' /proc/net/unix)
        kill -STOP {agent}  # so that the intruder is not the last to close
        setpriv --reuid=65533 --regid=65533 --clear-groups /usr/bin/python3 -I - linger $name x \\
            <{SOURCE}/tests/system/harness/intruder.py >{ferry.local}/attack 2>&1 &
        until test -s {ferry.local}/attack; do sleep 0.1; done
        kill -CONT {agent}""", undo="pkill -KILL -U 65533")
    assert host.shell(f"cat {ferry.local}/attack") == "ready\n"
    assert "host0 is drained" in host.change(f"{FERRY} drain --here", undo=f"{FERRY} undrain --here")
    hosts.shell("head", f"touch {stop}")
    job.wait().ok()
