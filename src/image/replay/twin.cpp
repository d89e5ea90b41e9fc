#include "image/replay/twin.h"

#include <poll.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <cstring>

#include "base/blocked_call.h"
#include "base/catching.h"
#include "base/timeouts/file_systems.h"
#include "image/borrow.h"
#include "image/proc.h"
#include "image/replay/twin_files.h"
#include "image/replay/twin_filter.h"
#include "image/replay/twin_supervisor.h"
#include "image/trace/fd_passer.h"

namespace ferry::image {
namespace {

constexpr std::ptrdiff_t threads_max = 1024;

// It only runs the engine, which a twin never enters.
constexpr std::string_view service_thread_name = "ferry";

void kill_by_pidfd(int pidfd) {
  syscall(SYS_pidfd_send_signal, pidfd, SIGKILL, nullptr, 0);
}

Result<> give_descriptors(Tracee& twin, FdPasser passer, const Snapshot& snapshot) {
  const std::vector<Descriptor>& descriptors = snapshot.image.resources.descriptors;
  Calls calls(twin);
  std::set<int> numbers;
  for (const Descriptor& descriptor : descriptors) numbers.insert(descriptor.number);
  passer.make_way(calls, numbers);
  for (const Descriptor& descriptor : descriptors) {
    const Fd file = FERRY_TRY(make_twin_descriptor(twin.pid(), descriptor, snapshot.files));
    passer.renumber(calls, FERRY_TRY(passer.pass(calls, file.get())), descriptor.number);
  }
  passer.finish(calls);
  FERRY_TRY(calls.run());
  return {};
}

// The threads get new ids. The rank's own may be in use, as the restore target's is.
Result<> give_threads(Tracee& twin, std::vector<Thread> threads, const std::vector<int>& cpus) {
  if (threads.empty()) return fail("the snapshot has no thread");
  const auto is_service = [](const Thread& thread) { return thread.name == service_thread_name; };
  threads.erase(std::remove_if(threads.begin() + 1, threads.end(), is_service), threads.end());
  std::vector<int> ids = FERRY_TRY(create_unnumbered_threads(twin, threads.size() - 1));
  ids.insert(ids.begin(), twin.pid());
  if (ids.size() < threads.size()) return fail("cannot start {} threads", threads.size());
  for (std::size_t i = 0; i < threads.size(); ++i) {
    threads[i].pending_signals.clear();
    FERRY_TRY(restore_thread(twin, ids[i], threads[i], 0, cpus));
  }
  return {};
}

Result<> set_up(Tracee& twin, Fd fd_socket, const Snapshot& snapshot,
                const std::vector<int>& cpus) {
  const Image& image = snapshot.image;
  FERRY_TRY(twin.stop());
  Calls calls(twin);
  calls.attempt(SYS_chdir, calls.place_text(image.resources.working_directory));
  for (const int resource : {RLIMIT_STACK, RLIMIT_NOFILE})
    calls.attempt(SYS_prlimit64, 0, resource, calls.place(image.attributes.limits[resource]), 0);
  FERRY_TRY(calls.run());
  FERRY_TRY(give_descriptors(twin, FdPasser(std::move(fd_socket)), snapshot));
  return give_threads(twin, image.threads, cpus);
}

// Lets new threads go, until none is left. Returns why the twin ended.
std::string trace_until_end(int pidfd, std::ptrdiff_t threads) {
  std::string reason;
  int status = 0;
  for (int thread = 0;
       (thread = TEMP_FAILURE_RETRY(waitpid(-1, &status, __WALL | __WNOTHREAD))) > 0;) {
    const int event = status >> 16;
    if (!WIFSTOPPED(status)) --threads;
    if (event == PTRACE_EVENT_CLONE) ++threads;
    if (WIFSTOPPED(status) && event == 0 && reason.empty())
      reason = fmt::format("it got the signal SIG{}", sigabbrev_np(WSTOPSIG(status)) ?: "RT");
    if (threads > threads_max && reason.empty())
      reason = fmt::format("it had more than {} threads", threads_max);
    if (!reason.empty()) kill_by_pidfd(pidfd);
    if (reason.empty() && WIFSTOPPED(status)) std::ignore = trace(PTRACE_CONT, thread);
  }
  if (!reason.empty()) return reason;
  return WIFEXITED(status) ? fmt::format("it exited with status {}", WEXITSTATUS(status))
                           : "it was killed";
}

// No thread runs any of the program's code before the filter is in place.
Result<> run(int pid, int pidfd, Fd fd_socket, const Snapshot& snapshot,
             const std::vector<int>& cpus, std::shared_ptr<const TwinSupervisor>& supervisor) {
  Tracee twin(pid, FERRY_TRY(RemoteMemory::open(pid)));
  FERRY_TRY(set_up(twin, std::move(fd_socket), snapshot, cpus));
  supervisor =
      TwinSupervisor::start(FERRY_TRY(install_twin_filter(twin, pidfd)), FERRY_TRY(open_pidfd(pid)),
                            FERRY_TRY(RemoteMemory::open(pid)));
  FERRY_TRY(twin.restore_contexts());
  for (const auto& [thread, context] : twin.threads()) std::ignore = trace(PTRACE_CONT, thread);
  return {};
}

std::string kill_at_limit(int pidfd, const TwinMemoryLimit& limit) {
  const Result<std::string> excess =
      catching([&] { return Result<std::string>(limit.watch(pidfd)); });
  kill_by_pidfd(pidfd);
  return excess ? *excess : excess.error().message;
}

std::string run_to_end(int pid, int pidfd, Fd fd_socket, const Snapshot& snapshot,
                       const std::vector<int>& cpus, const TwinMemoryLimit& limit) {
  std::future<std::string> excess;
  std::shared_ptr<const TwinSupervisor> supervisor;
  const Result<> started = catching([&] {
    excess = std::async(std::launch::async, kill_at_limit, pidfd, limit);
    return run(pid, pidfd, std::move(fd_socket), snapshot, cpus, supervisor);
  });
  if (!started) kill_by_pidfd(pidfd);
  std::string reason = trace_until_end(pidfd, std::ssize(snapshot.image.threads));
  pollfd ended{pidfd, POLLIN};  // it may never have been traced
  TEMP_FAILURE_RETRY(poll(&ended, 1, -1));
  if (!started) return "it could not start: " + started.error().message;
  if (std::string found = excess.get(); !found.empty()) return found;
  const std::string denied = supervisor->last_denied_call();
  return denied.empty() ? reason : fmt::format("{}, and was denied {}", reason, denied);
}

}  // namespace

Result<std::unique_ptr<Twin>> Twin::start(int pid, Fd fd_socket, Snapshot snapshot,
                                          std::vector<int> cpus, TwinMemoryLimit limit) {
  std::unique_ptr<Twin> twin(new Twin(pid, FERRY_TRY(open_pidfd(pid))));
  std::packaged_task task([pid, pidfd = FERRY_TRY(open_pidfd(pid)), watch = twin->watch_,
                           socket = std::move(fd_socket), snapshot = std::move(snapshot),
                           cpus = std::move(cpus), limit = std::move(limit)]() mutable {
    const WatchedThread watched(watch);
    return run_to_end(pid, pidfd.get(), std::move(socket), snapshot, cpus, limit);
  });
  std::future<std::string> end = task.get_future();
  std::thread(std::move(task)).detach();
  twin->end_ = std::move(end);
  return twin;
}

bool Twin::has_ended() const {
  return end_.wait_for(Duration()) == std::future_status::ready;
}

bool Twin::hangs() {
  if (Clock::now() < next_look_) return blocked_time_ >= timeouts::twin_hang;
  next_look_ = Clock::now() + timeouts::hang_look_interval;
  const HangWatch::Hang hang = watch_->look();
  std::string calls = hang.looks > 0 ? "tracer" : "";
  for (const int thread : list_proc(pid_, "task").value_or(std::vector<int>())) {
    const std::optional<BlockedCall> call = find_blocked_call(thread);
    if (call && call->is_on_file) calls += call->fingerprint;
  }
  const bool is_same = !calls.empty() && calls == blocked_calls_;
  blocked_time_ = is_same ? blocked_time_ + timeouts::hang_look_interval : 0s;
  blocked_calls_ = std::move(calls);
  blocked_path_ = hang.path.empty() ? "a file system" : hang.path;
  return blocked_time_ >= timeouts::twin_hang;
}

Result<std::string> Twin::stop() {
  kill_by_pidfd(pidfd_.get());
  if (!end_.valid()) return "";
  blocked_time_ = {};
  while (ended_ && end_.wait_for(timeouts::hang_look_interval) != std::future_status::ready) {
    if (hangs()) ended_ = fail("the twin hangs in {}", blocked_path_);
  }
  return ended_.map([this] { return end_.get(); });
}

}  // namespace ferry::image
