// ferry-keeper: starts one process for a host, and leaves nothing of it behind, however the host
// ends. It is a program of its own because a host has threads, and so cannot enter namespaces.
#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <sys/file.h>
#include <sys/personality.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <filesystem>
#include <functional>
#include <sstream>

#include "base/codec.h"
#include "base/directories.h"
#include "base/overloaded.h"
#include "base/packet.h"
#include "base/timeouts/image.h"
#include "image/keeper/call_filter.h"
#include "image/keeper/change_watch.h"
#include "image/keeper/child.h"
#include "image/keeper/cpu_limits.h"
#include "image/keeper/mount_use.h"
#include "image/keeper/namespaces.h"
#include "image/keeper/node_processes.h"
#include "image/keeper/owner_service.h"
#include "image/keeper/pid_behind.h"
#include "image/keeper/pid_counter.h"
#include "image/keeper/privileged_start.h"
#include "image/keeper/probe_target.h"
#include "image/keeper/range_booking.h"
#include "image/keeper/set_group_programs.h"
#include "image/keeper/start_times.h"
#include "image/keeper/unfinished_stores.h"
#include "image/local/change_records.h"
#include "protocol/topic.h"

namespace ferry::image::keeper {
namespace {

// An error may quote a path of any length, and must fit into one packet. Its cause is at the end.
Error shortened(Error error) {
  constexpr std::size_t end_bytes = packet_bytes_max / 4;
  if (error.message.size() > 3 * end_bytes)
    error.message.replace(end_bytes, error.message.size() - 2 * end_bytes, "...");
  return error;
}

// A host that has gone is noticed at the next read.
template <class Message>
void tell_host(const Message& message) {
  std::ignore = send_packet(host_socket, encode(message));
}

Result<Fd> watch_deaths() {
  sigset_t child_signal{};
  sigaddset(&child_signal, SIGCHLD);
  Fd deaths(signalfd(-1, &child_signal, SFD_NONBLOCK | SFD_CLOEXEC));
  if (!deaths) return fail_errno("cannot watch for the end of a process");
  return deaths;
}

template <class Value>
void answer(const Result<Value>& result, const Fd& pipe) {
  using Reply = std::variant<Value, Error>;
  std::ignore = write_all(pipe.get(), encode(result ? Reply(*result) : Reply(result.error())));
}

class Keeper {
 public:
  Result<> run() {
    std::vector<Fd> external_fds = FERRY_TRY(take_orders());
    if (!host_root_) host_root_ = FERRY_TRY(open_file("/", O_PATH | O_DIRECTORY));
    if (!orders_.scratch_directory.empty()) FERRY_TRY(make_scratch_directory());
    if (!orders_.identity) {
      prctl(PR_SET_CHILD_SUBREAPER, 1);
    } else if (auto isolated = isolate(external_fds); !isolated) {
      tell_host(Report{CannotIsolate{shortened(isolated.error())}});
      return {};
    }
    const Fd deaths = FERRY_TRY(watch_deaths());
    Result<Child> started = start_child(orders_, std::move(external_fds), host_proc_);
    // Some containers allow namespaces but hide clone3.
    if (!started && orders_.identity && started.error().error_number == ENOSYS) {
      tell_host(Report{CannotIsolate{shortened(started.error())}});
      return {};
    }
    const Child child = FERRY_TRY(std::move(started));
    child_ = group_ = child.pid;
    const int pidfd = child.pidfd.get();
    FERRY_TRY(send_packet(
        host_socket,
        encode(Report{Started{child.pid, orders_.identity.value_or(Identity()).range_choice}}),
        std::span(&pidfd, child.pidfd ? 1 : 0)));
    serve(deaths);
    return {};
  }

  void clean_up() {
    do kill_children();
    while (wait(nullptr) > 0);
    if (fchdir(host_root_.get()) != 0) return;
    if (getpid() == 1) remove_unfinished(stores_);
    std::error_code ignored;
    if (scratch_lock_) std::filesystem::remove_all(orders_.scratch_directory, ignored);
  }

 private:
  Result<std::vector<Fd>> take_orders() {
    const Fd forwarded(getpid() == 1 ? forwarded_orders_fd : -1);
    std::optional<Packet> packet =
        FERRY_TRY(receive_packet(forwarded ? forwarded.get() : host_socket));
    if (!packet || packet->descriptors.empty()) return fail("the keeper got no orders");
    if (as_text(packet->bytes) != std::to_string(protocol::wire_version)) {
      return fail(
          "ferry-keeper has wire version {} and its agent has {}; install a new ferry beside one "
          "that jobs use, and not over it",
          protocol::wire_version, as_text(packet->bytes));
    }
    std::vector<Fd>& descriptors = packet->descriptors;
    const std::string text = FERRY_TRY(read_to_end(descriptors.front().get()));
    orders_ = FERRY_TRY(decode<Orders>(as_bytes(text)));
    descriptors.erase(descriptors.begin());
    if (forwarded) {
      owner_service_ = std::move(descriptors.at(0));
      host_root_ = std::move(descriptors.at(1));
      descriptors.erase(descriptors.begin(), descriptors.begin() + 2);
    }
    if (descriptors.size() > orders_.external_fd_numbers.size()) {
      lease_ = std::move(descriptors.back());
      descriptors.pop_back();
    }
    return std::move(descriptors);
  }

  // An agent that starts takes the directory for an orphan until it is locked, and another user may
  // then take its name. So it is checked through the descriptor that has the lock.
  Result<> make_scratch_directory() {
    const std::string& path = orders_.scratch_directory;
    for (int attempt = 0; attempt < 3; ++attempt) {
      FERRY_TRY(make_private_directories(path));
      Fd made(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
      flock(made.get(), LOCK_SH);
      struct stat status{};
      if (fstat(made.get(), &status) != 0 || status.st_nlink == 0) continue;
      if (status.st_uid != geteuid()) return fail("{} belongs to user {}", path, status.st_uid);
      scratch_lock_ = std::move(made);
      return {};
    }
    return fail("cannot make the scratch directory {}", path);
  }

  // Continues in a new process. That process is the init of the namespaces, and a child of the host
  // like this one.
  Result<> become_init(const std::vector<Fd>& external_fds) {
    owner_service_ = FERRY_TRY(start_owner_service(*orders_.identity));
    if (Result<> made = make_namespaces(*orders_.identity); !made) {
      if (!has_privileged_keeper()) return made;
      std::vector descriptors{owner_service_.get(), host_root_.get()};
      for (const Fd& external_fd : external_fds) descriptors.push_back(external_fd.get());
      return execute_privileged_keeper(orders_, descriptors);
    }
    Pipe turn = FERRY_TRY(make_pipe());
    int pidfd = -1;
    const long init = syscall(SYS_clone, CLONE_PARENT | CLONE_PIDFD | SIGCHLD, 0, &pidfd, 0, 0);
    if (init < 0) return fail_errno("cannot start a namespace's init");
    if (init > 0) {
      // Under a watch of changes, this process's pids are not the host's. Its /proc still is.
      tell_host(Report{Isolated{FERRY_TRY(pid_behind(pidfd))}});
      _exit(0);
    }
    turn.write_end.reset();
    FERRY_TRY(read_to_end(turn.read_end.get()));  // so that the reports are in order
    return set_up_namespaces(*orders_.identity);
  }

  std::string path_of_host_proc() const {
    return fmt::format("/proc/self/fd/{}/proc", host_root_.get());
  }

  // ferry-privileged-keeper has started this program anew, if it is the init already.
  Result<> isolate(const std::vector<Fd>& external_fds) {
    if (getpid() == 1) {
      tell_host(Report{Isolated{own_pid_in(path_of_host_proc())}});
    } else {
      FERRY_TRY(become_init(external_fds));
    }
    FERRY_TRY(start_probe_target());
    FERRY_TRY(make_read_only(orders_.read_only));
    FERRY_TRY(publish_owner_service(owner_service_));
    FERRY_TRY(publish_host_name(*orders_.identity));
    pid_range_ = take_pid_range(*orders_.identity, FERRY_TRY(read_pid_max()));
    FERRY_TRY(publish_pid_range(*pid_range_));
    pid_requests_ = FERRY_TRY(open_pid_requests());
    if (orders_.arguments.empty()) return {};
    mount_use_.watch(std::exchange(orders_.fuse_mounts, {}));
    watch_for_overrun();
    return start_pid_counter(*pid_range_);
  }

  // Where pids are few, any that the host could give lies in some rank's range.
  PidRange take_pid_range(Identity& identity, std::int32_t pid_max) {
    const Seat& seat = identity.seat;
    if (pid_max < large_pid_max)
      return pid_range_of(identity.job_pids, seat.index, pid_max, seat.neighbours);
    const RangeChoices choices(identity.job_pids, seat);
    if (!orders_.arguments.empty()) {
      host_proc_ = path_of_host_proc();
      identity.range_choice = booking_.choose(choices, own_pid_in(*host_proc_));
    }
    booking_.share(choices[identity.range_choice]);
    return choices[identity.range_choice];
  }

  // Under mpirun, too, ranks on different nodes have children with equal pids.
  void watch_for_overrun() {
    if (orders_.identity->seat.neighbours > 1 && !overrun_watch_)
      overrun_watch_.emplace(*pid_range_);
  }

  void end_for_overrun() {
    if (std::exchange(child_, 0) != 0) tell_host(wait_status_of_pid_overrun);
    kill_children();
  }

  // A process may also have its pid from a host whose ranges are cut otherwise.
  void take_pid_requests() {
    for (char request = 0; read(pid_requests_.get(), &request, 1) == 1;) {
      if (request == process_beyond_range && overrun_watch_ && overrun_watch_->has_been_full())
        end_for_overrun();
    }
  }

  // The preloaded library asks for this by SIGCHLD, or by a request.
  void look_at_pid_counter() {
    if (overrun_watch_ && overrun_watch_->has_overrun()) end_for_overrun();
    if (pid_range_) std::ignore = keep_pid_counter_in(*pid_range_);
  }

  // A counter that comes from another host may lie in a range that was cut otherwise. It is
  // set once the host has made the rank's mounts, which must not count as their use.
  void access(const AccessPidCounter& request, const Fd& pipe) {
    if (overrun_watch_) look_at_pid_counter();
    if (request.new_last_pid) mount_use_.watch(std::exchange(orders_.fuse_mounts, {}));
    answer(access_pid_counter(request), pipe);
    if (!request.new_last_pid || !pid_range_) return;
    std::ignore = keep_pid_counter_in(*pid_range_);
    watch_for_overrun();
  }

  void serve(const Fd& deaths) {
    for (int host = host_socket; host >= 0 || has_children();) {
      std::array<pollfd, 4> events{{{host, POLLIN},
                                    {deaths.get(), POLLIN},
                                    {pid_requests_.get(), POLLIN},
                                    {mount_use_.notice(), POLLPRI}}};
      std::optional<Duration> wait = cpu_limits_.enforce();
      if (overrun_watch_)
        wait = std::min(overrun_watch_->interval(), wait.value_or(Duration::max()));
      const int wait_ms = wait ? static_cast<int>(*wait / 1ms) : -1;
      if (poll(events.data(), events.size(), wait_ms) < 0) continue;
      const auto& [order, death, pid_request, new_mounts] = events;
      if (order.revents != 0 && !execute()) {
        if (!outlasts_host_) return;
        host = -1;
      }
      if (new_mounts.revents != 0) mount_use_.follow_host();
      signalfd_siginfo notice{};
      std::ignore = read(deaths.get(), &notice, sizeof notice);
      look_at_pid_counter();
      take_pid_requests();
      reap();
    }
  }

  // A host that closes its end with the wait status unread causes a reset, which the kernel reports
  // ahead of the host's last requests.
  Result<> execute() {
    auto received = receive_packet(host_socket);
    if (!received && received.error().error_number == ECONNRESET) return {};
    Packet packet = *FERRY_TRY(std::move(received));
    std::visit(Overloaded{[&](const AccessPidCounter& request) {
                            access(request, packet.descriptors.at(0));
                          },
                          [&](const AccessStartTimes& request) {
                            cpu_limits_.watch(request.restored);
                            answer(access_start_times(request), packet.descriptors.at(0));
                          },
                          [&](const Signal& signal) { signal_child(signal.number); },
                          [&](const GuardStore& store) { stores_.push_back(store); },
                          [&](const ReleaseStores&) { stores_.clear(); },
                          [&](const Outlast&) { outlasts_host_ = true; },
                          [&](const ListUnusedMounts&) {
                            std::ignore = write_all(packet.descriptors.at(0).get(),
                                                    encode(mount_use_.list_unused()));
                          }},
               FERRY_TRY(decode<Request>(packet.bytes)));
    return {};
  }

  // Signals the whole process group, as a terminal would, so that the signal reaches a program
  // under a wrapper script. The group may outlive the child, but only in a namespace is its number
  // sure to stay the rank's.
  void signal_child(int number) const {
    if (child_ != 0) {
      kill(getpgid(child_) == child_ ? -child_ : child_, number);
    } else if (group_ != 0 && getpid() == 1) {
      kill(-group_, number);
    }
  }

  static bool has_children() {
    siginfo_t ended{};
    return waitid(P_ALL, 0, &ended, WEXITED | WNOHANG | WNOWAIT) == 0;
  }

  void reap() {
    int status = 0;
    for (pid_t pid = 0; (pid = waitpid(-1, &status, WNOHANG)) > 0;) {
      if (pid != child_) continue;
      child_ = 0;
      tell_host(status);
    }
  }

  // Without namespaces, grandchildren become children as their parents die, and are killed in later
  // rounds.
  void kill_children() const {
    if (getpid() == 1) {
      kill(-1, SIGKILL);
      return;
    }
    signal_child(SIGKILL);
    std::istringstream children(read_file("/proc/thread-self/children").value_or(""));
    for (pid_t pid = 0; children >> pid;) kill(pid, SIGKILL);
  }

  Orders orders_;
  Fd scratch_lock_;  // without it, the directory counts as orphaned
  Fd host_root_;     // in these namespaces a store's tree may cover the store
  std::vector<GuardStore> stores_;
  int child_ = 0;  // until it has ended
  int group_ = 0;
  bool outlasts_host_ = false;
  std::optional<PidRange> pid_range_;
  RangeBooking booking_;
  std::optional<std::string> host_proc_;  // if the child is to have its pid there
  std::optional<OverrunWatch> overrun_watch_;
  Fd pid_requests_;
  Fd owner_service_;
  Fd lease_;
  MountUse mount_use_;
  CpuLimits cpu_limits_;
};

// The host checks the layout that results.
void execute_again(const char* program, const ExecSettings& settings) {
  rlimit limit{};
  getrlimit(RLIMIT_STACK, &limit);
  limit.rlim_cur = settings.stack_limit;
  setrlimit(RLIMIT_STACK, &limit);
  personality(settings.personality);
  execl(program, program, nullptr);
}

}  // namespace
}  // namespace ferry::image::keeper

// The host has blocked every signal, and put /dev/null on the standard descriptors.
int main(int count, char** arguments) {
  using namespace ferry::image::keeper;
  prctl(PR_SET_NAME, "ferry-keeper");  // it may have been run by a descriptor's number
  if (count > 1 && arguments[1] == ferry::image::local::watch_argument)
    return watch_changes({arguments + 2, arguments + count}) ? 0 : 1;
  if (count > 2 && arguments[1] == std::string_view(prepare_argument)) {
    take_group_of(arguments[2]);
    filter_calls_of(arguments[2]);
    syscall(SYS_execve, arguments[2], arguments + 3, environ);  // the wrapper might come back here
    perror(arguments[2]);
    return 126;
  }
  if (count == 3) {
    execute_again(arguments[0], {static_cast<std::uint32_t>(std::stoul(arguments[1])),
                                 std::stoull(arguments[2])});
  }
  fcntl(host_socket, F_SETFD, FD_CLOEXEC);
  Keeper keeper;
  const ferry::Result<> outcome = keeper.run();
  if (!outcome) tell_host(Report{shortened(outcome.error())});
  keeper.clean_up();
  return outcome ? 0 : 1;
}
