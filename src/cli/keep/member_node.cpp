#include "cli/keep/member_node.h"

#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "base/codec.h"
#include "base/log.h"
#include "base/packet.h"
#include "base/resource_limit.h"
#include "base/restart.h"
#include "base/spawn.h"
#include "base/text.h"
#include "base/timeouts/rejoin.h"
#include "cli/job_signals.h"
#include "scheduler/allocation.h"
#include "scheduler/members.h"

namespace ferry::cli {
namespace {

// It comes in a file, before the task's three standard streams.
struct StepTask {
  std::vector<std::string> command;
  std::vector<std::string> environment;
  std::vector<ResourceLimit> limits;
  std::uint32_t umask = 0;
};

// Binds or connects.
Result<Fd> open_member_socket(int (*attach)(int, const sockaddr*, socklen_t)) {
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to_n(address.sun_path + 1, sizeof address.sun_path - 1, "ferry-member-{}",
                   scheduler::own_allocation());
  Fd own(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0));
  if (attach(own.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0)
    return fail_errno("cannot reach the allocation's batch script");
  return own;
}

bool is_own_users(const Fd& connection) {
  ucred peer{};
  socklen_t size = sizeof peer;
  return getsockopt(connection.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 &&
         peer.uid == geteuid();
}

Result<pid_t> start_task(const Fd& connection) {
  if (!is_own_users(connection)) return fail("the caller is another user");
  const std::optional<Packet> packet = FERRY_TRY(receive_packet(connection.get()));
  if (!packet || packet->descriptors.size() != 4) return fail("the task lacks its descriptors");
  const std::vector<Fd>& files = packet->descriptors;
  const std::string bytes = FERRY_TRY(read_to_end(files[0].get()));
  const StepTask task = FERRY_TRY(decode<StepTask>(as_bytes(bytes)));
  std::ranges::for_each(task.limits, set_soft_limit);
  umask(task.umask);
  return spawn({task.command, {files[1].get(), files[2].get(), files[3].get()}, task.environment});
}

class TaskHost {
 public:
  TaskHost(net::Loop& loop, Fd listener)
      : loop_(loop), listener_(std::move(listener)), callers_(loop, listener_.get()) {
    callers_.when_readable([this] { accept_task(); });
  }

  ~TaskHost() {
    for (const auto& [pid, task] : tasks_) kill(-pid, SIGKILL);
  }

 private:
  struct Task {
    Fd connection;
    std::optional<net::Watch> end;
  };

  void accept_task() {
    Fd connection(accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
    if (const Result<pid_t> pid = start_task(connection)) {
      Task& task = tasks_[*pid];
      task.connection = std::move(connection);
      task.end.emplace(loop_, task.connection.get()).when_readable([pid] { kill(-*pid, SIGKILL); });
    }
    callers_.when_readable([this] { accept_task(); });
  }

  void reap() {
    std::erase_if(tasks_,
                  [](const auto& task) { return waitpid(task.first, nullptr, WNOHANG) != 0; });
  }

  net::Loop& loop_;
  Fd listener_;
  net::Watch callers_;
  std::map<pid_t, Task> tasks_;
  net::Signals children_{loop_, {SIGCHLD}, [this](int) { reap(); }};
};

StepTask describe_own_task(const std::vector<std::string>& command) {
  StepTask task{command, own_environment(), {}, umask(0)};
  for (std::int32_t resource = 0; resource < RLIMIT_NLIMITS; ++resource) {
    rlimit limit{};
    getrlimit(static_cast<decltype(RLIMIT_STACK)>(resource), &limit);
    task.limits.push_back({resource, limit.rlim_cur});
  }
  return task;
}

// The batch script may start after the step.
Result<Fd> reach_batch_script() {
  const Instant limit = Clock::now() + timeouts::agent_rejoin;
  for (;; std::this_thread::sleep_for(timeouts::rejoin_poll_interval)) {
    Result<Fd> connection = open_member_socket(connect);
    if (connection && !is_own_users(*connection))
      return fail("another user listens in place of the allocation's batch script");
    if (connection || Clock::now() > limit) return connection;
  }
}

}  // namespace

// Silence from Slurm ends nothing.
Result<int> keep_node(const std::string& first, std::uint32_t peers) {
  net::Loop loop;
  std::optional<TaskHost> host;
  if (Result<Fd> listener = open_member_socket(bind);
      listener && listen(listener->get(), SOMAXCONN) == 0)
    host.emplace(loop, std::move(*listener));
  bool is_signalled = false;
  net::Pending question;
  net::Timer poll(loop);
  const auto hear = [&](const Result<scheduler::Roster>& roster) {
    question.reset();
    if (std::exchange(is_signalled, false) &&
        (!roster || roster->find(scheduler::own_allocation()) == nullptr))
      return loop.stop();
    if (!roster) return;
    if (roster->has_first) {
      // The processes of the first allocation are paused with it, so only a member can do this.
      if (const Result<> paused = scheduler::pause_with_first(*roster); !paused)
        say("{}", paused.error().message);
      return;
    }
    if (scheduler::end_allocations(roster->all_but(scheduler::own_allocation()))) loop.stop();
  };
  const auto ask = [&] {
    if (!question) question = scheduler::roster_of(first)(loop, hear);
  };
  // A signal for the scripts of all the user's jobs comes here too, and only the queue tells that
  // from the end of this allocation.
  ignore_signals_meant_for_job();
  const net::Signals signals(loop, {SIGINT, SIGTERM}, [&](int) {
    is_signalled = true;
    question.reset();
    ask();
  });
  // Whichever member asks acts for all, so they take turns.
  const auto number = parse_number<std::uint32_t>(scheduler::own_allocation()).value_or(0);
  const std::uint32_t turns = std::max(peers, 1U);
  net::Timer first_turn(loop);
  first_turn.after(number % turns * timeouts::members_turn, [&] {
    ask();
    poll.every(turns * timeouts::members_turn, ask);
  });
  loop.run();
  return 0;
}

Result<int> run_beside_batch_script(const std::vector<std::string>& command) {
  std::ignore = signal(SIGTERM, SIG_IGN);
  const Fd file(memfd_create("ferry-task", MFD_CLOEXEC));
  FERRY_TRY(write_all(file.get(), encode(describe_own_task(command))));
  lseek(file.get(), 0, SEEK_SET);
  const Fd connection = FERRY_TRY(reach_batch_script());
  FERRY_TRY(send_packet(connection.get(), as_bytes("task"),
                        std::array{file.get(), STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}));
  ignore_signals_meant_for_job();
  std::ignore = receive_packet(connection.get());  // none comes, so this waits for the agent's end
  return 0;
}

}  // namespace ferry::cli
