# A spare takes a rank with a local file, and is drained in turn. The user has no file of her own there.
# Rule (borrowing.md): with --release-command, every drained node is given up once its files are elsewhere. In a control run the spare never has the rank.
PYTHONPATH=$CASES python3 - <<'END'
from cluster import *

site = Site(3)
job = Job(site, "n1,n2", 1, "--spares", 1, "--borrow-command", "echo n3", "--release-command", "touch /run/shared/home/released-$FERRY_NODE")
job.rank(0, "echo day 1 >restart")
CONTROL or site.head.must(FERRY, "move", "0", "--to", "n2")
job.rank(0, "echo day 9 >restart")
site.head.must(FERRY, "drain", "n2")
until((SHARED / "home/released-n2").exists, 60) or fail(f"n2 was not released: {job.output()}")
job.end() == 0 or fail(job.output())
ok()
END
