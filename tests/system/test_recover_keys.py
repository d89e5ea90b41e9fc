"""`ferry recover` after a job whose key came through a pipe."""

from harness import FERRY, wait_until
from test_files_go_home import CHANGE, Standing


def test_recover_asks_for_a_piped_key_again_and_reads_it_once(ferry, cluster):
    site = Standing(ferry, cluster)
    script = 'exec 9< <(cat "$0"); chown --reference="$0" /dev/fd/9; exec "$@"'
    piped = [*site.network.inside("head"), "bash", "-c", script, str(ferry.root / "key")]
    key = "--key", "/dev/fd/9"
    site.start(lambda *words: ferry.start("--launcher", "none", *key, "--hostfile", ferry.root / "hostfile",
                                          "-n", 1, "--spares", 2, *words, inside=piped, env={"TMPDIR": ""}))
    site.job.drain("host0", "--to", "host1")
    site.ranks.must(0, CHANGE)
    (record,) = wait_until(lambda: list(ferry.home.glob("returns/*.launcher.json")), "the launcher's record")
    site.job.process.kill()
    for name in site.nodes.names:
        site.nodes.pause(name)
    for name in site.nodes.names:
        site.nodes.restart(name)

    refused = site.recover()
    assert refused.status == 1 and "give --key as at the launch" in refused.stderr

    job, other = record.name.split(".")[0], "1" * 16
    second = record.with_name(f"{other}.launcher.json")
    second.write_text(record.read_text().replace(job, other))
    ferry.give(second).chmod(0o600)
    ferry.execute(FERRY, "recover", *key, inside=piped).ok()
    second.unlink(missing_ok=True)
    site.check_at_home()
