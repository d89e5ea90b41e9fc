"""`ferry sbatch`: Slurm can take any one node of an unchanged script."""

import os
import signal

import pytest

from harness import FERRY, wait_until
from harness.chatter import CHATTER, expect_all_chatter
from harness.processes import send_signal
from harness.shared_site import GRACE_SECONDS, SharedSite

pytestmark = [pytest.mark.skipif(os.geteuid() != 0, reason="slurmd and network namespaces need root"),
              pytest.mark.privileged]

HEADER = "#!/bin/bash\n#SBATCH --nodes 2 -w n[0-1] --ntasks-per-node=2 # comment\n#SBATCH -o out -e err\n"
STAGE = "srun sh -c 'echo $SLURM_PROCID >$SCRATCH/$SLURM_JOB_ID.$SLURM_PROCID'"
FETCH = ("srun sh -c 'echo $(cat $SCRATCH/$0.$SLURM_PROCID) $SLURMD_NODENAME' $SLURM_JOB_ID"
         " | sort >fetched")
MODEL = f"mpirun -np $SLURM_NTASKS {CHATTER}"
SPLIT = "ferry run -n 1 true"  # a launch with no rank on the other nodes
PAUSE = "touch paused; until [ -e stop ]; do sleep 0.2; done"


def submit(site, commands, *options):
    (user,) = site.users
    user.write("job", f"{HEADER}{commands}\n")
    return user, user.ferry_sbatch(*options, "job")


def await_model(user):
    wait_until(lambda: "3 line" in user.read("out") and user.hosts_of_ranks(), "the model to run")


def expect_end(site, user, job, outcome):
    (user.home / "stop").touch()
    assert wait_until(lambda: site.outcome_of(job), "the job's end") == outcome, user.read("err")
    wait_until(lambda: not site.jobs("-u", str(user.uid)), "no allocation to be left")


def let_owner_take(site, node):
    owner = site.claim(node)
    wait_until(lambda: owner in site.jobs("-t", "running"), f"the owner to get {node}", timeout=GRACE_SECONDS)
    site.power_off(node)


@pytest.mark.parametrize("where", [[], ["--script-partition", "service"]], ids=["first_node", "service_node"])
def test_the_script_sees_what_it_sees_under_sbatch(ferry, where):
    site = ferry.own(SharedSite(ferry, 2))
    (user,) = site.users
    user.write("job", HEADER.replace("-o out -e err", "-o out-%x-%j") + """
        printf '<%s>' "$@" "$PWD" $(ulimit -c) $(umask); greet
        yes | head -1; echo ${PIPESTATUS[0]}
        env | grep ^SLURM_ | grep -vE '^SLURM_(JOB_?ID|TASK_PID|PROLOG)=' | sort
        echo $SLURM_JOB_ID >id; echo to stderr >&2; exit 7""")
    outputs = []
    for command in ["sbatch"], [FERRY, "sbatch", *where]:
        ended = user.command("bash", "-c", 'greet() { echo hi; }; export -f greet; ulimit -Sc 9; exec "$@"', "-",
                             *command, "-Wc1", "--mem", 1, "job", "a b", "--help")
        job = user.read("id").strip()
        assert (ended.status, ended.stdout) == (7, f"Submitted batch job {job}\n")
        outputs.append(user.read(f"out-job-{job}"))
    differences = set(outputs[1].splitlines()) ^ set(outputs[0].splitlines())
    assert not differences
    assert outputs[0].startswith("<a b><--help>")
    wait_until(lambda: not site.jobs(), "no allocation to be left")


@pytest.mark.parametrize("proctrack", [None, "linuxproc"])
def test_an_owner_preempts_one_node(ferry, proctrack):
    site = ferry.own(SharedSite(ferry, 3, proctrack=proctrack))
    user, job = submit(site, f"set -e; {STAGE}; {MODEL}; {FETCH}; exit 3")
    await_model(user)
    let_owner_take(site, "n1")
    assert user.hosts_of_ranks() == ["n0", "n0", "n2", "n2"]
    expect_end(site, user, job, "FAILED 3:0")
    expect_all_chatter(user.read("out"), 4)
    assert user.read("fetched") == "0 n0\n1 n0\n2 n2\n3 n2\n"


def test_a_spare_takes_the_ranks_and_their_files_reach_the_node_that_comes_later(ferry):
    site = ferry.own(SharedSite(ferry, 3))
    user, job = submit(site, f"set -e; {STAGE}; ferry run --spares 1 {CHATTER}; {FETCH}", "-N3", "-wn[0-2]")
    await_model(user)
    site.set_state("n1", "DRAIN")
    site.switch_off_and_on("n1")
    wait_until(lambda: "borrowed n1 in place of n1" in user.read("err"), "n1 to join again")
    assert user.hosts_of_ranks() == ["n0", "n0", "n2", "n2"]
    expect_end(site, user, job, "COMPLETED 0:0")
    assert user.read("fetched") == "0 n0\n1 n0\n2 n1\n3 n1\n4 n2\n5 n2\n"


def test_between_two_runs_the_files_move_and_the_first_node_can_go(ferry):
    site = ferry.own(SharedSite(ferry, 3))
    user, job = submit(site, f"set -e; {STAGE}; {PAUSE}; {FETCH}", "--script-partition=service")
    wait_until((user.home / "paused").exists, "the script to pause")
    let_owner_take(site, "n0")
    expect_end(site, user, job, "COMPLETED 0:0")
    assert user.read("fetched") == "0 n2\n1 n2\n2 n1\n3 n1\n"


def submit_before_a_rival(site, commands):
    """The rival waits for n1, and is older than any request of the script's."""
    site.set_state(",".join(site.nodes), "DRAIN")
    user, job = submit(site, commands)
    rival = queue_rival(site)
    site.set_state("n0,n1", "RESUME")
    return user, job, rival


def queue_rival(site, *options):
    return site.command("sbatch", "--parsable", "-wn1", "--exclusive", "-o/dev/null", *options, "--wrap",
                        "sleep infinity").ok().stdout.strip()


def test_in_a_busy_queue_the_script_starts_at_once_and_keeps_its_nodes(ferry):
    site = ferry.own(SharedSite(ferry, 3))
    user, job, rival = submit_before_a_rival(site, f"set -e; {STAGE}; {MODEL}; {FETCH}")
    await_model(user)
    site.set_state("n2", "RESUME")
    assert site.jobs("-u", str(user.uid)) == [job] and rival in site.jobs("-t", "pending")
    expect_end(site, user, job, "COMPLETED 0:0")
    assert user.read("fetched") == "0 n0\n1 n0\n2 n1\n3 n1\n" and "other jobs wait" in user.read("err")


def test_a_script_gives_no_node_to_jobs_that_it_cannot_see(ferry):
    site = ferry.own(SharedSite(ferry, 2, settings="PrivateData=jobs"))
    user, job, rival = submit_before_a_rival(site, f"set -e; {STAGE}; {PAUSE}; {FETCH}")
    wait_until((user.home / "paused").exists, "the script to pause")
    assert rival in site.jobs("-t", "pending")
    expect_end(site, user, job, "COMPLETED 0:0")
    assert user.read("fetched") == "0 n0\n1 n0\n2 n1\n3 n1\n" and "whether other jobs wait" in user.read("err")


def lose_node_in_split(site, commands):
    """The rival is held while ferry looks at the queue, and released just before the job shrinks."""
    (user,) = site.users
    rival = queue_rival(site, "--hold")
    user.command("mkdir", "bin").ok()
    user.write("bin/sbatch", """#!/bin/sh
        case $* in *--test-only*) touch $HOME/looked; until [ -e $HOME/go ]; do sleep 0.1; done;; esac
        exec /usr/bin/sbatch "$@"\n""")
    _, job = submit(site, f"set -e; PATH=$FERRY_STAND_INS:$HOME/bin:$PATH; {commands}")
    wait_until((user.home / "looked").exists, "ferry to have looked at the queue")
    site.command("scontrol", "release", rival).ok()
    (user.home / "go").touch()
    wait_until(lambda: rival in site.jobs("-t", "running"), "the older job to get n1")
    return user, job, rival


def test_no_other_node_takes_the_place_of_one_that_the_job_has_named(ferry):
    site = ferry.own(SharedSite(ferry, 3))
    user, job, rival = lose_node_in_split(site, f"{STAGE}; {FETCH}")
    requests = site.jobs("-n", f"ferry-{job}-n1")
    wait_until(lambda: "the script waits" in user.read("err"), "ferry's patience to end")
    assert site.jobs("-n", f"ferry-{job}-n1") == requests
    site.command("scancel", rival).ok()
    expect_end(site, user, job, "COMPLETED 0:0")
    assert user.read("fetched") == "0 n0\n1 n0\n2 n1\n3 n1\n"


def test_a_script_whose_nodes_go_to_other_jobs_keeps_them_at_its_next_start(ferry):
    """Nobody waits then, so only the lost wait before the requeue can keep the job whole."""
    site = ferry.own(SharedSite(ferry, 2))
    user, job, rival = lose_node_in_split(site, f"{STAGE}; {FETCH}")
    site.command("scontrol", "requeue", job).ok()  # as ferry does after 15 minutes
    wait_until(lambda: job in site.jobs("-t", "pending"), "the job to be requeued")
    site.command("scontrol", "update", f"JobId={job}", "StartTime=now").ok()
    site.command("scancel", rival).ok()
    expect_end(site, user, job, "COMPLETED 0:0")
    assert user.read("fetched") == "0 n0\n1 n0\n2 n1\n3 n1\n" and "other jobs wait" in user.read("err")


@pytest.mark.parametrize("options, outcome", [([], "COMPLETED"), (["--no-requeue"], "CANCELLED")])
def test_a_job_whose_node_fails_is_requeued_as_under_sbatch(ferry, options, outcome):
    site = ferry.own(SharedSite(ferry, 3))
    user, job = submit(site, f"{STAGE}; {PAUSE}; {FETCH}", "--script-partition=service", "--open-mode=append",
                       *options)
    wait_until((user.home / "paused").exists, "the script to pause")
    site.power_off("n1")
    site.set_state("n1", "DOWN")
    (user.home / "stop").touch()
    wait_until(lambda: job not in site.jobs("-t", "running,completing"), "the job to stop")
    assert not user.read("fetched")
    if not options:
        site.boot("n1")
        site.command("scontrol", "update", f"JobId={job}", "StartTime=now").ok()
    assert wait_until(lambda: site.outcome_of(job), "the job's end").startswith(outcome), user.read("err")
    assert user.read("fetched") == ("" if options else "0 n0\n1 n0\n2 n1\n3 n1\n")
    wait_until(lambda: not site.jobs(), "no allocation to be left")


@pytest.mark.parametrize("killed", ["the tender", "its parent too"])
def test_a_tender_that_dies_is_started_again(ferry, killed):
    site = ferry.own(SharedSite(ferry, 3))
    user, job = submit(site, f"""set -e; {STAGE}; touch staged; until [ -e go ]; do sleep 0.2; done
        {SPLIT if killed == "its parent too" else ""}
        {PAUSE}; {FETCH}""")
    wait_until((user.home / "staged").exists, "the first step")
    tenders = parents_of_tenders(site)
    assert len(tenders) == 2
    send_signal([pid for pid, parent in sorted(tenders.items(), key=lambda each: each[1] in tenders)
                 if parent in tenders or killed == "its parent too"], signal.SIGKILL)
    wait_until(lambda: set(parents_of_tenders(site)) != set(tenders), "the tender's end")
    (user.home / "go").touch()
    wait_until((user.home / "paused").exists, "the script to pause")
    let_owner_take(site, "n1")
    expect_end(site, user, job, "COMPLETED 0:0")
    assert user.read("fetched") == "0 n0\n1 n0\n2 n2\n3 n2\n" and "has died, and runs again" in user.read("err")


def parents_of_tenders(site):
    """A child that is about to start a command looks like its parent, and so does not count."""
    listing = site.command("ps", "-o", "pid=,ppid=,args=", "-p", ",".join(map(str, site.processes_on("n0")))).stdout
    parents = {int(line.split()[0]): int(line.split()[1]) for line in listing.splitlines()
               if line.endswith("keep --tend")}
    return {pid: parent for pid, parent in parents.items() if parents.get(parent) not in parents}


@pytest.mark.parametrize("loss", ["between runs", "while crowded"])
def test_no_run_starts_without_the_files_of_a_lost_node(ferry, loss):
    site = ferry.own(SharedSite(ferry, 2))
    user, job = submit(site, f"{STAGE}; {PAUSE if loss == 'between runs' else MODEL}; {FETCH}; touch went-on")
    if loss == "between runs":
        wait_until((user.home / "paused").exists, "the script to pause")
        site.command("scancel", *site.jobs("-w", "n1")).ok()
        wait_until(lambda: "has ended with its local files" in user.read("err"), "the warning")
    else:
        await_model(user)
        site.set_state("n1", "DRAIN")
        user.command(FERRY, "drain", "--oversubscribe", "n1").ok()
        wait_until(lambda: site.state_of("n1") == "drained", "n1 to be given back")
    (user.home / "stop").touch()
    assert wait_until(lambda: site.outcome_of(job), "the job's end").startswith("CANCELLED")
    assert "so the job is cancelled" in user.read("err")
    assert not user.read("fetched") and not (user.home / "went-on").exists()
    wait_until(lambda: not site.jobs(), "no allocation to be left")


def test_a_script_goes_on_if_the_lost_node_has_had_no_run(ferry):
    site = ferry.own(SharedSite(ferry, 2))
    user, job = submit(site, f"set -e; {SPLIT}; {PAUSE}; {STAGE}; {FETCH}")
    wait_until((user.home / "paused").exists, "the script to pause")
    site.command("scancel", *site.jobs("-w", "n1")).ok()
    expect_end(site, user, job, "COMPLETED 0:0")
    assert user.read("fetched") == "0 n0\n1 n0\n2 n1\n3 n1\n"


def test_a_later_script_starts_on_a_node_that_was_given_back(ferry):
    site = ferry.own(SharedSite(ferry, 3))
    rank = f"log=$SCRATCH/$SLURM_JOB_ID.$SLURM_PROCID; {CHATTER}; echo more >>$log"
    user, job = submit(site, f"set -e; {STAGE}; srun sh -c '{rank}'")
    await_model(user)
    site.set_state("n1", "DRAIN")
    site.switch_off_and_on("n1", wipes=False)
    expect_end(site, user, job, "COMPLETED 0:0")
    expect_end(site, *submit(site, STAGE), "COMPLETED 0:0")


def test_a_node_gets_a_successor_before_its_time_limit(ferry):
    site = ferry.own(SharedSite(ferry, 3))
    user, job = submit(site, f"set -e; {STAGE}; {MODEL}; {FETCH}")
    await_model(user)
    (member,) = site.jobs("-w", "n1")
    site.command("scontrol", "update", f"JobId={member}", "EndTime=now+45").ok()
    assert wait_until(lambda: site.outcome_of(member), "n1 to be given back").startswith("CANCELLED")
    assert user.hosts_of_ranks() == ["n0", "n0", "n2", "n2"]
    expect_end(site, user, job, "COMPLETED 0:0")
    assert user.read("fetched") == "0 n0\n1 n0\n2 n2\n3 n2\n"


def test_without_a_successor_the_script_is_warned(ferry):
    site = ferry.own(SharedSite(ferry, 2))
    user, job = submit(site, f"trap 'echo warned; exit 4' USR1; {SPLIT}; touch paused; while sleep 0.2; do :; done",
                       "--signal=B:USR1@90")
    wait_until((user.home / "paused").exists, "the script to pause")
    site.claim("n1")
    assert wait_until(lambda: site.outcome_of(job), "the job's end", timeout=GRACE_SECONDS) == "FAILED 4:0"
    assert user.read("out") == "warned\n" and "no node has come in place of n1" in user.read("err")


def test_slurms_signals_reach_ranks_that_share_no_allocation_with_the_script(ferry):
    site = ferry.own(SharedSite(ferry, 2))
    user, job = submit(site, MODEL, "--script-partition=service")
    await_model(user)
    wait_until(lambda: "ferry-signals" in site.command("squeue", "--steps", "-ho", "%j").stdout, "the relay")
    user.command("scancel", "--signal=USR1", job).ok()
    wait_until(lambda: user.read("out").count(" signal ") == 4, "each rank's signal")
    user.command("scancel", "--signal=TERM", job).ok()
    assert wait_until(lambda: site.outcome_of(job), "the job's end").startswith("FAILED")
    assert " end " not in user.read("out")


@pytest.mark.parametrize("how", ["scancel", "kill"])
def test_no_allocation_outlasts_the_scripts(ferry, how):
    site = ferry.own(SharedSite(ferry, 3))
    user, job = submit(site, MODEL)
    await_model(user)
    site.set_state("n1,n2", "DRAIN")
    wait_until(lambda: site.jobs("-t", "pending"), "a request for a successor")
    if how == "scancel":
        user.command("scancel", job).ok()
    else:
        send_signal([pid for pid in site.processes_on("n0") if uid_of(pid) == user.uid], signal.SIGKILL)
    wait_until(lambda: not site.jobs(), "no allocation to be left")


@pytest.mark.parametrize("how", ["exit", "scancel"])
def test_no_request_outlasts_a_script_that_has_no_other_allocation(ferry, how):
    site = ferry.own(SharedSite(ferry, 2))
    user, job = submit(site, f"{SPLIT}; {PAUSE}")
    wait_until((user.home / "paused").exists, "the script to pause")
    site.set_state("n0,n1", "DRAIN")
    site.command("scancel", *site.jobs("-w", "n1")).ok()
    wait_until(lambda: site.jobs("-t", "pending") and not site.jobs("-w", "n1"), "only a request to be left")
    user.command("scancel", job).ok() if how == "scancel" else (user.home / "stop").touch()
    wait_until(lambda: not site.jobs(), "no request to be left")


def uid_of(pid):
    try:
        return os.stat(f"/proc/{pid}").st_uid
    except FileNotFoundError:
        return None


def test_what_cannot_be_submitted_is_refused_by_name(ferry):
    (ferry.directory / "plain").write_text("true\n")
    (ferry.directory / "mixed").write_text("#!/bin/sh\n#SBATCH -N1\n#SBATCH hetjob\n#SBATCH -N2\n")
    for words, reason in ((["plain"], "must begin with #!"), (["missing"], "missing"), (["-N"], "-N needs a value"),
                          (["mixed"], "heterogeneous"), (["-N1", ":", "-N2", "plain"], "heterogeneous"),
                          (["--wrap", "true", "plain"], "--wrap cannot go with a script")):
        refused = ferry.command("sbatch", *words)
        assert refused.status != 0 and reason in refused.stderr, words
