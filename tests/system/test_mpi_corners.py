"""Corners of MPI in which transports go wrong, and the programs that ferry must turn away."""

import re
import subprocess
from pathlib import Path

import pytest

from harness import BUILD, SOURCE, program

CORNERS = sorted(path.stem for path in (SOURCE / "tests/programs/defects").glob("*.c")
                 if path.stem != "spawn")


@pytest.mark.parametrize("name", CORNERS)
def test_a_corner_works_as_on_native_open_mpi(ferry, name):
    assert ferry.mpirun("-n", 4, program(f"defects/{name}")).ok().stdout == "ok\n"
    assert ferry.run("--local", 2, "-n", 4, program(f"defects/{name}")).ok().stdout == "ok\n"


def test_each_synchronous_send_waits_for_its_own_receive(ferry):
    """Apart from the other corners: MPICH and Intel MPI hang here on libfabric's own tcp too."""
    command = ["-n", 4, program("defects/ssend_to_mrecv"), "out-of-order"]
    assert ferry.run("--local", 2, *command).ok().stdout == ferry.mpirun(*command).ok().stdout


@pytest.mark.parametrize("name", ["mrecv_strided", "persistent_bsend", "window_epochs"])
def test_a_lone_rank_talks_to_itself(ferry, name):
    assert ferry.run("--local", 1, "-n", 1, program(f"defects/{name}")).ok().stdout == "ok\n"


@pytest.mark.parametrize("name", ["communicators", "window_epochs", "loose_ends"])
def test_native_transports_work_within_and_between_nodes(ferry, name):
    run = ferry.run("--native", "--local", 2, "-n", 4, program(f"defects/{name}")).ok()
    assert (run.stdout, run.stderr) == ("ok\n", "")


@pytest.mark.parametrize("mode, expected", [(["--independent-ranks"], 1), ([], 3), (["--native"], 3)])
def test_ranks_seem_alone_on_their_nodes_only_if_independent(ferry, mode, expected):
    script = "from mpi4py import MPI; print(MPI.COMM_WORLD.Split_type(MPI.COMM_TYPE_SHARED).size)"
    run = ferry.run(*mode, "--local", 2, "-n", 6, "/usr/bin/python3", "-c", script).ok()
    assert run.lines() == [str(expected)] * 6


def test_the_users_settings_stay_unless_they_would_break_ferry(ferry):
    settings = {"OMPI_MCA_pml": "ob1", "OMPI_MCA_btl": "tcp,self", "OMPI_MCA_coll": "^han,tuned",
                "OMPI_MCA_io": "romio321", "PMI_RANK": "7"}
    script = f'{program("defects/communicators")} >/dev/null; echo $OMPI_MCA_coll $OMPI_MCA_io'
    run = ferry.run("--local", 2, "-n", 4, "sh", "-c", script, env=settings).ok()
    assert run.lines() == ["basic,libnbc,self,inter romio321"] * 4


# By the bare system call, as a static wrapper would. The C library's calls keep the preload.
WITHOUT_PRELOAD = ["/usr/bin/python3", "-c", """
import ctypes, os, sys
del os.environ["LD_PRELOAD"]
libc, path, execve = ctypes.CDLL(None), sys.argv[1].encode(), 59
libc.syscall(execve, path, (ctypes.c_char_p * 2)(path), ctypes.c_void_p.in_dll(libc, "environ"))
"""]


@pytest.mark.parametrize("command, words", [
    ([program("defects/spawn")], "MPI_Comm_spawn"),
    (["/usr/bin/python3", "-c", "import ctypes; ctypes.CDLL(None).shmem_init()"], "OpenSHMEM"),
    ([program("strangers/on_debians_mpich")], "was built for ch4:ucx"),
    ([program("strangers/on_lonely_mpi")], "a job of its own"),
    ([program("strangers/on_static_mpi")], "linked in statically"),
    (["env", "OMPI_MCA_pml=ob1", "OMPI_MCA_btl=self,tcp", program("defects/cancel")],
     "did not load ferry's provider"),
    (["env", "-u", "FLUX_JOB_ID", program("defects/cancel")], "removed FLUX_JOB_ID"),
    # The agent and MPI's own start-up race to notice this one.
    ([*WITHOUT_PRELOAD, program("defects/cancel")],
     "has loaded MPI without ferry's library|did not load ferry's provider"),
])
def test_what_ferry_cannot_carry_gets_one_clear_error(ferry, command, words):
    run = ferry.run("--local", 2, "-n", 4, *command)
    assert (run.status, run.stdout) == (125, "")
    (complaint,) = re.findall("^ferry: .*", run.stderr, re.MULTILINE)
    assert re.search(words, complaint)


# As under ldd, the loader has mapped the MPI's library as its program, and nothing that is preloaded. It stays so
# while it opens its auditor, which is a named pipe.
LIST_LIBRARIES = """
import os, subprocess, time
os.mkfifo("auditor")
loader = subprocess.Popen("/lib64/ld-linux-x86-64.so.2 --audit ./auditor --list /usr/lib/x86_64-linux-gnu/libmpi.so.40".split(),
                          stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
while "libmpi.so" not in (maps := open(f"/proc/{loader.pid}/maps").read()):
    time.sleep(0.01)
time.sleep(2)
open("auditor", "w").close()
print("libferry.so" in maps, b"libc.so" in loader.communicate()[0], loader.returncode)
"""


def test_a_wrapper_may_list_what_the_mpis_library_needs(ferry):
    run = ferry.run("--local", 1, "-n", 1, "/usr/bin/python3", "-c", LIST_LIBRARIES)
    assert (run.status, run.stdout) == (0, "False True 0\n"), run.stderr


@pytest.mark.parametrize("mebibytes", [3, 2049])
def test_an_accumulate_reaches_every_element(ferry, mebibytes):
    available_kibibytes = int(re.search(r"MemAvailable: *(\d+)", Path("/proc/meminfo").read_text())[1])
    if available_kibibytes < 4 * 1024 * mebibytes:
        pytest.skip("needs 8 GiB of memory")
    run = ferry.run("--local", 1, "-n", 2, program("channels/long_accumulate"), mebibytes)
    assert run.ok().stdout == "ok\n"


def test_wrappers_see_the_variables_of_mpirun(ferry):
    names = "RANK SIZE LOCAL_RANK LOCAL_SIZE NODE_RANK".split()
    command = ["-n", 3, "sh", "-c", "echo " + " ".join(f"$OMPI_COMM_WORLD_{name}" for name in names)]
    assert ferry.run("--local", 1, *command).ok().lines() == ferry.mpirun(*command).ok().lines()


def test_wrappers_see_the_variables_of_hydra_for_their_own_node_and_none_of_srun(ferry):
    script = "echo $PMI_RANK/$PMI_SIZE $MPI_LOCALRANKID/$MPI_LOCALNRANKS $SLURM_PROCID"
    run = ferry.run("--local", 2, "-n", 4, "sh", "-c", script).ok()
    assert run.lines() == ["0/4 0/2", "1/4 1/2", "2/4 0/2", "3/4 1/2"]


def test_scripts_written_for_mpirun_find_their_rank(ferry):
    command = ["-n", 3, "sh", "-c", "echo $OMPI_COMM_WORLD_RANK/$OMPI_COMM_WORLD_SIZE"]
    assert ferry.run("--local", 2, *command).ok().lines() == ferry.mpirun(*command).ok().lines()


def test_a_program_without_mpi_is_left_alone(ferry):
    run = ferry.run("--local", 2, "-n", 2, "grep", "Threads", "/proc/self/status").ok()
    assert (run.lines(), run.stderr) == (["Threads:\t1"] * 2, "")


def test_the_library_shows_only_c_functions_and_needs_only_the_c_library():
    library = BUILD / "lib/ferry/libferry.so"
    names = subprocess.check_output(["nm", "-D", "--defined-only", "-j", library], text=True).split()
    assert {name for name in names if not re.match("P?MPIX?_|PMIx?_", name)} == set("""
        mca_sharedfp_lockedfile_component_file_query kill getppid sem_open sem_close connect group_member getdelim
        timer_create timer_delete timer_settime clock_nanosleep
        sched_setaffinity pthread_setaffinity_np read pread pread64 fread fgets __getdelim
        __read_chk __pread_chk __pread64_chk __fread_chk __fgets_chk
        __uflow fgetc getc fread_unlocked fgets_unlocked __isoc99_fscanf __isoc23_fscanf ftok
        __fxstat __fxstat64 __fxstatat __fxstatat64 __lxstat __lxstat64 __open64_2 __open_2
        __openat64_2 __openat_2 __realpath_chk __xstat __xstat64 access canonicalize_file_name chdir
        ibv_get_device_list MPII_Comm_set_attr
        mpi_win_get_attr mpi_win_get_attr_ mpi_win_get_attr__ mpi_win_get_attr_f08_ pmpi_win_get_attr_
        pmpi_win_get_attr_f08_ pmpir_win_get_attr_f08_
        __asan_default_options bind fsetxattr lsetxattr setxattr fgetxattr getxattr lgetxattr
        dlopen ferry_ask_loader __gmon_start__
        openat2 pidfd_spawn pidfd_spawnp
        getgroups __getgroups_chk pthread_create
        madvise inotify_add_watch pipe2 shmem_init shmem_init_thread start_pes
        __readlink_chk __readlinkat_chk statfs statfs64 statvfs statvfs64 lutimes
        listxattr llistxattr removexattr lremovexattr fchown futimesat lchmod
        semop semtimedop semctl msgsnd msgrcv shmat mq_open __mq_open_2
        close close_range closefrom closedir fclose rewinddir msgget semget shmget
        chmod chown clock clock_gettime creat creat64 eaccess euidaccess execl execle execlp execv
        execve execvp execvpe faccessat fchmodat fchownat fcntl fcntl64 fi_prov_ini flock
        fopen fopen64 freopen freopen64 fstat fstat64 fstatat fstatat64 fts64_close fts64_open
        fts64_read fts_close fts_open fts_read ftw ftw64 getdents64 getrusage glob glob64
        lchown link linkat lockf lockf64 lstat lstat64 mca_sharedfp_lockedfile_file_open
        mca_sharedfp_lockedfile_request_position mkdir
        mkdirat mkfifo mkfifoat mknod mkostemp mkostemp64 mkostemps mkostemps64 mkstemp
        mkstemp64 mkstemps mkstemps64 nftw nftw64 open open64 openat openat64 opendir
        popen posix_spawn posix_spawnp readdir readdir64 readdir64_r readdir_r readlink readlinkat
        realpath remove rename renameat renameat2 rmdir scandir scandir64 scandirat scandirat64 stat
        stat64 statx symlink symlinkat system times truncate truncate64 unlink unlinkat utime
        tmpfile tmpfile64 utimensat utimes vfork wait3 wait4 write
        seekdir telldir syscall fexecve execveat
        """.split())
    needed = re.findall(r"NEEDED.*\[(.*)\]", subprocess.check_output(["readelf", "-d", library], text=True))
    assert [name for name in needed if not re.match(r"lib[cm]\.so|ld-linux", name)] == []


def test_a_rank_may_close_all_descriptors_after_mpi_finalize(ferry):
    job = ferry.start("--local", 2, "--spares", 1, "-n", 1, program("lifetime/closes_after_finalize"))
    job.wait_for_output("closed")
    job.ferry("drain", "local0")  # wakes ferry's thread in the rank
    (ferry.directory / "stop").touch()
    job.wait().ok()
