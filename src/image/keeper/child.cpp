#include "image/keeper/child.h"

#include <fcntl.h>
#include <linux/sched.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <ranges>
#include <sstream>

#include "base/codec.h"
#include "base/spawn.h"
#include "image/keeper/broker_line.h"
#include "image/keeper/call_filter.h"
#include "image/keeper/pid_behind.h"
#include "image/keeper/process_stat.h"
#include "image/keeper/set_group_programs.h"
#include "image/keeper/static_programs.h"

namespace ferry::image::keeper {
namespace {

// Like fork(), with a pid of our choice.
Result<Child> fork_as(const std::optional<Identity>& identity) {
  if (!identity) {
    const pid_t pid = fork();
    if (pid < 0) return fail_errno("cannot fork");
    return Child{pid};
  }
  int pidfd = -1;
  clone_args arguments{.flags = CLONE_PIDFD,
                       .pidfd = reinterpret_cast<std::uintptr_t>(&pidfd),
                       .exit_signal = SIGCHLD,
                       .set_tid = reinterpret_cast<std::uintptr_t>(&identity->pid),
                       .set_tid_size = 1};
  const std::optional<BrokerLine> broker = BrokerLine::find();
  std::int32_t counter = 0;
  if (broker) {
    counter = FERRY_TRY(broker->ask({BrokerCall::set_last_pid, identity->pid - 1}));
    arguments.set_tid = arguments.set_tid_size = 0;
  }
  const long pid = syscall(SYS_clone3, &arguments, sizeof arguments);
  // The child must not start another before the counter is back.
  if (broker && pid == 0 && !broker->ask({BrokerCall::set_last_pid, counter})) _exit(126);
  if (pid > 0 && pid != identity->pid) return fail("the pid {} is taken", identity->pid);
  if (pid < 0) return fail_errno("cannot start a process with pid {}", identity->pid);
  return Child{static_cast<int>(pid), Fd(pidfd)};
}

// Only root may choose a pid of the host's. So this guesses the next one, gives the child that in
// the namespace, and tries again until the two are equal. Each host of the job takes only pids with
// a remainder of its own, so that no two ranks of the job have one pid.
Result<Child> fork_with_hosts_pid(Identity identity, const std::string& host_proc) {
  constexpr int forks_max = 1'000'000;
  const auto hosts = static_cast<int>(identity.seat.host_count);
  const auto remainder = static_cast<int>(identity.seat.host_index);
  for (int forks = 0, last = own_pid_in(host_proc), step = 2; forks < forks_max; ++forks) {
    const int expected = std::clamp(last + step, broker_pid + 1, large_pid_max - hosts);
    identity.pid = expected + (remainder + hosts - expected % hosts) % hosts;
    Child child = FERRY_TRY(fork_as(identity));
    const int outside = child.pid == 0 ? own_pid_in(host_proc)
                                       : FERRY_TRY(pid_behind(child.pidfd.get(), host_proc));
    if (outside == identity.pid) return child;
    if (child.pid == 0) _exit(0);
    waitpid(child.pid, nullptr, 0);
    step = std::max(1, outside - last);
    last = outside;
  }
  return fail("cannot give the rank one pid inside and outside its namespace");
}

void bind_to(const std::vector<std::int32_t>& cpus) {
  if (cpus.empty()) return;
  cpu_set_t set{};
  for (const int cpu : cpus) CPU_SET(cpu, &set);
  sched_setaffinity(0, sizeof set, &set);  // a CPU that has gone offline costs only speed
}

// Puts the external descriptors under their numbers and the error pipe above them, and closes
// everything else.
Result<> place_external_fds(const Orders& orders, std::vector<Fd>& external_fds, Fd& error_pipe) {
  const auto& numbers = orders.external_fd_numbers;
  const int above = 1 + (numbers.empty() ? 2 : std::max(2, std::ranges::max(numbers)));
  const auto move_up = [&](Fd& fd) -> Result<> {
    Fd moved(fcntl(fd.get(), F_DUPFD_CLOEXEC, above));
    if (!moved) return fail_errno("it needs a `ulimit -n` above {}", above + external_fds.size());
    fd = std::move(moved);
    return {};
  };
  for (Fd& external_fd : external_fds) FERRY_TRY(move_up(external_fd));
  FERRY_TRY(move_up(error_pipe));
  for (std::size_t i = 0; i < external_fds.size(); ++i) {
    if (dup2(external_fds[i].get(), numbers[i]) < 0)
      return fail_errno("cannot pass on a descriptor");
  }
  return {};
}

// The file that execvp will take.
std::string find_program(const std::string& name) {
  if (name.find('/') != name.npos) return name;
  const char* const search_path = std::getenv("PATH");
  std::istringstream directories(search_path != nullptr ? search_path : "/bin:/usr/bin");
  for (std::string directory; std::getline(directories, directory, ':');) {
    const std::string path = fmt::format("{}/{}", directory.empty() ? "." : directory, name);
    if (struct stat status{}; is_executable_file(path.c_str(), status)) return path;
  }
  return name;
}

void note_first_program(const char* path, int interpreters_left) {
  struct stat status{};
  if (!is_executable_file(path, status)) return;
  ProgramFile program;
  if (const Result<Fd> file = open_file(path, O_RDONLY)) program.read(file->get(), status);
  if (program.counts_as_static()) note_raw_lister(path);
  if (const char* const interpreter = program.interpreter();
      interpreter != nullptr && interpreters_left > 0)
    note_first_program(interpreter, interpreters_left - 1);
}

std::vector<std::string> with_own_pid(std::vector<std::string> environment) {
  for (std::string& entry : environment) {
    if (entry.ends_with(own_pid_marker))
      entry.replace(entry.size() - own_pid_marker.size(), entry.npos, std::to_string(getpid()));
  }
  return environment;
}

Result<> enter_working_directory(const Orders& orders) {
  if (orders.working_directory.empty() || chdir(orders.working_directory.c_str()) == 0) return {};
  // The error number is dropped, because it would be mistaken for that of a missing program.
  auto failure = fail("cannot enter {}: {}", orders.working_directory, std::strerror(errno));
  if (!orders.falls_back_to_tmp || chdir("/tmp") != 0) return failure;
  dprintf(STDERR_FILENO, "ferry: %s; the task starts in /tmp, as under srun\n",
          failure.value().message.c_str());
  return {};
}

Result<> execute(const Orders& orders) {
  FERRY_TRY(enter_working_directory(orders));
  set_descriptor_limit(orders.descriptor_limit);
  if (orders.umask) umask(*orders.umask);
  for (const ResourceLimit& limit : orders.limits) set_soft_limit(limit);
  const sigset_t none{};
  sigprocmask(SIG_SETMASK, &none, nullptr);
  const std::vector<std::string> entries = with_own_pid(orders.environment);
  std::vector<char*> environment = pointers_to(entries);
  environ = environment.data();
  if (orders.identity) {
    const std::string program = find_program(orders.arguments[0]);
    note_first_program(program.c_str(), ProgramFile::interpreters_max);
    take_group_of(program.c_str());
    filter_calls_of(program.c_str());
  }
  execvp(orders.arguments[0].c_str(), pointers_to(orders.arguments).data());
  return fail_errno("cannot run {}", orders.arguments[0]);
}

Result<> become_child(const Orders& orders, std::vector<Fd>& external_fds, Fd& error_pipe) {
  setpgid(0, 0);
  // The death of a namespace's init does this anyway.
  if (!orders.identity) prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (orders.identity && symlink(std::to_string(getpid()).c_str(), first_pid_path) != 0)
    return fail("cannot make {}: {}", first_pid_path, std::strerror(errno));
  bind_to(orders.cpus);
  FERRY_TRY(place_external_fds(orders, external_fds, error_pipe));
  if (!orders.arguments.empty()) return execute(orders);
  closefrom(1);
  for (;;) pause();
}

}  // namespace

Result<Child> start_child(const Orders& orders, std::vector<Fd> external_fds,
                          const std::optional<std::string>& host_proc) {
  Pipe error_pipe = FERRY_TRY(make_pipe());
  Child child = FERRY_TRY(host_proc ? fork_with_hosts_pid(*orders.identity, *host_proc)
                                    : fork_as(orders.identity));
  if (child.pid == 0) {
    const Error error = become_child(orders, external_fds, error_pipe.write_end).error();
    _exit(write_all(error_pipe.write_end.get(), encode(error)) ? 127 : 126);
  }
  error_pipe.write_end.reset();
  const std::string complaint = FERRY_TRY(read_to_end(error_pipe.read_end.get()));
  if (complaint.empty()) return child;
  return tl::unexpected(FERRY_TRY(decode<Error>(as_bytes(complaint))));
}

}  // namespace ferry::image::keeper
