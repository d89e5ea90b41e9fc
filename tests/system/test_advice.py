"""A refusal recommends no option that leads only to another refusal."""

from harness.scripted_ranks import ScriptedRanks

CONNECT = ("import socket; client = socket.socket(); server = socket.create_server(('127.0.0.1', 0)); "
           "client.connect(server.getsockname()); accepted = server.accept()")


def test_an_obstacle_that_no_option_lifts_is_named_first(ferry):
    ranks = ScriptedRanks(ferry.make_directory(ferry.root / "orders"),
                          lambda *program: ferry.start("--local", 2, "--spares", 1, *program))
    ranks.run(0, CONNECT)
    refused = ranks.job.ferry("drain", "local0")
    assert refused.status == 1 and "foreign socket" in refused.stderr and "--accept" not in refused.stderr
    ranks.job.wait_for(lambda: ranks.job.rank(0)["obstacle"], "the status to show it")
    assert "--accept" not in ranks.job.rank(0)["obstacle"]
    ranks.run(0, "server.close()")
    assert "--accept connections" in ranks.job.ferry("drain", "local0").stderr
    ranks.job.drain("local0", "--accept", "connections")
    ranks.finish()
