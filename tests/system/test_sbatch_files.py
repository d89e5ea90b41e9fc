"""Each run of a script of `ferry sbatch` finds the local files of the earlier ones, and no others."""

import time

import pytest
from test_sbatch import FETCH, MODEL, PAUSE, SPLIT, STAGE, await_model, expect_end, let_owner_take, submit
from test_sbatch import pytestmark  # noqa: F401

from harness import program, wait_until
from harness.chatter import CHATTER
from harness.ferry import as_user
from harness.hold_points import HoldPoints
from harness.shared_site import SharedSite

MOVED = "0 n0\n1 n0\n2 n2\n3 n2\n"


def test_a_step_waits_for_the_run_that_has_brought_its_files_along(ferry):
    site = ferry.own(SharedSite(ferry, 3))
    user, job = submit(site, f"set -e; {STAGE}; {MODEL} & until [ -e go ]; do sleep 0.2; done; {FETCH}; wait $!")
    await_model(user)
    let_owner_take(site, "n1")
    (user.home / "go").touch()
    wait_until(lambda: "waiting for the end of job" in user.read("err") or user.read("fetched"), "the step")
    expect_end(site, user, job, "COMPLETED 0:0")
    assert user.read("fetched") == MOVED


def test_short_steps_that_overlap_let_the_files_go(ferry):
    site = ferry.own(SharedSite(ferry, 3))
    step = "srun sh -c 'sleep 1; test -e $SCRATCH/$0.$SLURM_PROCID' $SLURM_JOB_ID"
    steps = f"until [ -e stop ]; do {step}; touch stepped; done"
    user, job = submit(site, f"set -e; {STAGE}; {steps} & one=$!; {steps} & wait $!; wait $one; {FETCH}")
    wait_until((user.home / "stepped").exists, "the steps")
    let_owner_take(site, "n1")
    expect_end(site, user, job, "COMPLETED 0:0")
    assert user.read("fetched") == MOVED


def test_a_step_that_ends_between_two_drains_of_the_model_keeps_its_work(ferry):
    site = ferry.own(SharedSite(ferry, 4))
    on_n1 = "srun --overlap -N1 -n1 -wn1 sh -c 'cd $SCRATCH; {}'".format
    wait = "touch $HOME/begun; until [ -e $HOME/go ]; do sleep 0.2; done"
    user, job = submit(site, f"""set -e; {SPLIT}; {on_n1("echo first | tee raw >total")}
        {on_n1(wait + "; echo second >total; rm raw")} & side=$!
        {MODEL} & wait $side; touch side-ended; wait $!; {on_n1("echo $(grep -H . *)")} >fetched""")
    wait_until(lambda: "3 line" in user.read("out") and (user.home / "begun").exists(), "both steps")
    site.set_state("n1,n3", "DRAIN")
    wait_until(lambda: site.state_of("n1") == "drained", "n1 to be free")
    (user.home / "go").touch()
    wait_until((user.home / "side-ended").exists, "the second step's end")
    site.set_state("n3", "RESUME")
    site.set_state("n2", "DRAIN")
    wait_until(lambda: site.state_of("n2") == "drained", "n2 to be free")
    expect_end(site, user, job, "COMPLETED 0:0")
    assert user.read("fetched") == "total:second\n"


def arm(ferry, point):
    """The hold points, and what a command of the script begins with in order to reach them."""
    holds = HoldPoints(ferry)
    holds.arm(point)
    for path in ferry.root / "holds", ferry.root / "holds" / point:
        path.chmod(0o777)
    return holds, f"FERRY_HOLD_POINTS={ferry.root}/holds"


def test_a_run_starts_though_a_grace_time_begins_as_its_agent_starts(ferry):
    site = ferry.own(SharedSite(ferry, 3))
    holds, held = arm(ferry, "member.agent")
    user, job = submit(site, f"set -e; {held} {STAGE}; {PAUSE}; {FETCH}")
    holds.wait("member.agent")
    owner = site.claim("n1")
    wait_until(lambda: site.outcome_of(job) or owner in site.jobs("-t", "running"), "the owner to get n1")
    expect_end(site, user, job, "COMPLETED 0:0")
    assert user.read("fetched") == MOVED and "begins again" in user.read("err")


def test_a_run_starts_though_another_gives_back_the_node_that_it_has_chosen(ferry):
    site = ferry.own(SharedSite(ferry, 3))
    holds, held = arm(ferry, "member.seated")
    user, job = submit(site, f"set -e; {STAGE}; {MODEL} & until [ -e go ]; do sleep 0.2; done; {held} {FETCH}; wait $!")
    await_model(user)
    (user.home / "go").touch()
    holds.wait("member.seated")
    let_owner_take(site, "n1")
    holds.release("member.seated")
    expect_end(site, user, job, "COMPLETED 0:0")
    assert user.read("fetched") == MOVED and "begins again" in user.read("err")


def test_steps_side_by_side_find_a_node_that_has_taken_anothers_place(ferry):
    site = ferry.own(SharedSite(ferry, 3))
    step = "srun -N1 -n2 sh -c 'echo $SLURMD_NODENAME >>fetched; until [ -e stop ]; do sleep 0.2; done'"
    user, job = submit(site, f"set -e; {SPLIT}; touch paused; until [ -e go ]; do sleep 0.2; done; "
                             f"{step} & {step}; wait $!")
    wait_until((user.home / "paused").exists, "the script to pause")
    let_owner_take(site, "n1")
    (user.home / "go").touch()
    wait_until(lambda: site.outcome_of(job) or len(user.read("fetched").split()) == 4, "both steps")
    expect_end(site, user, job, "COMPLETED 0:0")
    assert sorted(user.read("fetched").split()) == ["n0", "n0", "n2", "n2"]


def come_again_between_runs(ferry, older, change, listing):
    """What the script finds on n1, which it has left for n2 before `change`."""
    site = ferry.own(SharedSite(ferry, 3))
    if older:
        site.users[0].command("srun", "-wn1", "sh", "-c", f"cd {site.scratch}; {older}").ok()
        made = int(time.time())
        wait_until(lambda: time.time() > made + 2, "a later second")
    pause = "touch paused{0}; until [ -e go{0} ]; do sleep 0.2; done".format
    user, job = submit(site, f"set -e; {STAGE}; {pause(1)}; srun -n2 -wn1 -N1 sh -c '{change}'; {pause(2)}; "
                             f"srun -n1 -wn1 -N1 sh -c 'echo $SLURMD_NODENAME; {listing}' >fetched")
    wait_until((user.home / "paused1").exists, "the first pause")
    site.set_state("n1", "DRAIN")
    site.switch_off_and_on("n1", wipes=False)
    (user.home / "go1").touch()
    wait_until((user.home / "paused2").exists, "the second pause")
    site.set_state("n2", "DRAIN")
    wait_until(lambda: site.state_of("n2") == "drained", "n2 to be free")
    (user.home / "go2").touch()
    expect_end(site, user, job, "COMPLETED 0:0")
    return site, job, user.read("fetched")


@pytest.mark.parametrize("is_older", [False, True])
def test_a_node_that_comes_again_between_runs_shows_no_old_files(ferry, is_older):
    older = "touch older.2; echo old | tee changed >kept; mkdir d.2; echo gone >d.2/input" if is_older else ""
    change = "cd $SCRATCH; rm -rf *.2; [ ! -e changed ] || echo new >changed; true"
    listing = "cd $SCRATCH; ls; [ ! -e kept ] || cat changed kept"
    site, job, found = come_again_between_runs(ferry, older, change, listing)
    assert found == f"n1\n{job}.3\n" + is_older * "changed\nkept\nnew\nold\n"
    if is_older:
        aside = f"cd {site.scratch}; cat .ferry-store-old-*/changed .ferry-store-old-*/d.2/input"
        assert site.network.hosts["host1"].shell(aside) == "old\ngone\n"


def test_a_node_that_comes_again_is_empty_if_the_script_has_removed_everything(ferry):
    assert come_again_between_runs(ferry, "touch older", "rm -f $SCRATCH/*", "ls $SCRATCH")[2] == "n1\n"


@pytest.mark.parametrize("second, machines", [("n1", ["n2", "n0"]), ("n2", ["n0", "n1"])], ids=["other", "same"])
def test_a_node_that_comes_again_during_a_run_shows_no_old_files(ferry, second, machines):
    """n0 comes for the other node, or for the one that has taken its own place."""
    site = ferry.own(SharedSite(ferry, 3))
    (user,) = site.users
    as_owner = " ".join(map(str, as_user(user.uid)))
    site.network.hosts["host0"].shell(f"{as_owner} touch {site.scratch}/.older")
    began = int(time.time())
    wait_until(lambda: time.time() > began + 1, "the next second")
    stage = "srun sh -c 'mkdir -p $SCRATCH/d; echo $SLURM_PROCID >$SCRATCH/d/$SLURM_PROCID'"
    model = f"touch staged; mpirun {program('launch/ends')} never"
    fetch = "srun -n2 --ntasks-per-node=1 sh -c 'cd $SCRATCH; echo $SLURM_PROCID $SLURMD_NODENAME * $(cat d/*)'"
    user, job = submit(site, f"set -e; {stage}; {model}; {fetch} | sort >fetched", "--script-partition=service")
    wait_until(lambda: (user.home / "staged").exists() and user.hosts_of_ranks(), "the model to run")
    for node in "n0", second:
        site.set_state(node, "DRAIN")
        site.switch_off_and_on(node, wipes=False)
    expect_end(site, user, job, "COMPLETED 0:0")
    assert user.read("fetched") == f"0 {machines[0]} d 0 1\n1 {machines[1]} d 2 3\n"
    kept = site.network.hosts["host0"].shell(f"cd {site.scratch}; ls .older; cat .ferry-store-old-*/d/*")
    assert kept == ".older\n0\n1\n"


def log_in(site, user):
    """A session on n1, as sshd records it."""
    now = time.strftime("%Y-%m-%dT%H:%M:%S,000000+00:00", time.gmtime())
    record = f"[7] [00009] [ts/0] [user{user.uid}] [pts/0 ] [login ] [0.0.0.0 ] [{now}]"
    site.network.hosts["host1"].shell(f"mount -t tmpfs log /var/log; echo '{record}' | utmpdump -r >/var/log/wtmp")


@pytest.mark.parametrize("other", ["ended job", "forgotten job", "later job", "login"])
def test_a_node_does_not_come_again_on_which_the_user_has_other_work(ferry, other):
    forgets = "MinJobAge=2" if other == "forgotten job" else ""
    site = ferry.own(SharedSite(ferry, 4, hardware="CPUs=3 RealMemory=3000", settings=forgets))
    site.set_state("n3", "DRAIN")
    user, job = submit(site, f"set -e; {STAGE}; {MODEL}; {FETCH}", "--mem=2000")
    await_model(user)
    if other == "login":
        log_in(site, user)
    elif other != "later job":
        user.command("srun", "-wn1", "--mem=1", "-Jother", "true").ok()
    if forgets:
        wait_until(lambda: not site.jobs("-tall", "-nother"), "Slurm to forget the other job")
    site.network.hosts["host1"].shell(f"{' '.join(map(str, as_user(user.uid)))} touch {site.scratch}/result")
    site.set_state("n1", "DRAIN")
    site.switch_off_and_on("n1", wipes=False)
    if other == "later job":
        user.command("sbatch", "-wn1", "--mem=1", "-Jother", "--wrap", "until [ -e stop ]; do sleep 1; done").ok()
        wait_until(lambda: site.jobs("-trunning", "-nother"), "the other job to run")
    site.set_state("n2", "DRAIN")
    wait_until(lambda: site.jobs("-t", "pending") or site.state_of("n2") == "drained", "n1 to be excluded or used")
    site.set_state("n3", "RESUME")
    wait_until(lambda: site.state_of("n2") == "drained", "n2 to be free")
    (user.home / "stop").touch()
    if not forgets:
        expect_end(site, user, job, "COMPLETED 0:0")
    wait_until(lambda: not site.jobs(), "no allocation to be left")
    left = site.network.hosts["host1"].shell(f"ls -A {site.scratch}")
    assert "result" in left and "store-old" not in left
    assert user.read("fetched") == MOVED.replace("n2", "n3")


def test_a_node_that_the_script_has_had_whole_comes_again_twice_though_slurm_forgets_jobs(ferry):
    site = ferry.own(SharedSite(ferry, 3, settings="MinJobAge=2"))
    user, _ = submit(site, f"set -e; {STAGE}; {MODEL}; srun -n1 -wn1 -N1 ls $SCRATCH >listed; {FETCH}")
    await_model(user)
    for node in "n1", "n2", "n1", "n2":
        site.set_state(node, "DRAIN")
        site.switch_off_and_on(node, wipes=False)
    (user.home / "stop").touch()
    wait_until(lambda: not site.jobs(), "no allocation to be left")
    assert user.read("fetched") == MOVED.replace("n2", "n1") and len(user.read("listed").split()) == 2


def test_every_task_on_a_borrowed_node_gets_standard_input_through_a_move(ferry):
    site = ferry.own(SharedSite(ferry, 3))
    task = f"sh -c 'read first; {CHATTER} </dev/null; echo $first $(cksum) >>fetched'"
    user, job = submit(site, f"set -e; seq 400000 >input; srun sh -c 'cksum >>from-file' <input; "
                             f"cat input | srun {task}")
    await_model(user)
    let_owner_take(site, "n1")
    expect_end(site, user, job, "COMPLETED 0:0")
    assert user.read("from-file") == 4 * user.command("sh", "-c", "cksum <input").stdout
    assert user.read("fetched") == 4 * ("1 " + user.command("sh", "-c", "seq 2 400000 | cksum").stdout)
