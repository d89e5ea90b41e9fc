#include "image/self_check.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>

#include "base/random.h"
#include "image/borrow.h"
#include "image/keeper/owner_requests.h"
#include "image/local_route.h"
#include "image/proc.h"
#include "image/process_state.h"

namespace ferry::image {
namespace {

constexpr int answer_timeout_milliseconds = 10'000;

// `cat`, with a socket for its input and output.
class Trial {
 public:
  Result<> start() {
    HostResources host_resources = FERRY_TRY(make_host_resources());
    process_ =
        FERRY_TRY(Process::start({{"cat"}, {"PATH=/usr/bin:/bin"}}, std::move(host_resources)));
    if (const auto& identity = process_->state().identity; !identity) {
      return fail("ranks would run but not move; {}", identity.error().message);
    }
    return hear_echo();
  }

  // A user namespace has room for only one of the user's groups. The others need the owner service.
  Result<> use_groups() const {
    const std::string map = FERRY_TRY(read_file(fmt::format("/proc/{}/gid_map", process_->pid())));
    if (map == FERRY_TRY(read_file("/proc/self/gid_map")) ||
        access(seen_by(process_->pid(), keeper::owner_service_path).c_str(), W_OK) == 0)
      return {};
    return fail_errno(
        "ranks have the rights of your other groups but cannot chgrp to them; make the directory "
        "setgid (chmod g+s), or start the job under `sg GROUP`. Cannot reach {}",
        keeper::owner_service_path);
  }

  Result<> track_dirty_pages() { return Checkpointer(*process_).try_dirty_tracking(); }

  Result<> move() {
    FERRY_TRY(try_further_calls());
    Checkpointer checkpointer(*process_);
    const Manifest manifest = FERRY_TRY(checkpointer.inspect());
    const Fd old_socket = std::move(socket_);
    HostResources host_resources = FERRY_TRY(make_host_resources());
    const auto restorer = FERRY_TRY(Restorer::prepare(manifest, std::move(host_resources)));
    const LocalRoute route = FERRY_TRY(LocalRoute::make(1));
    FERRY_TRY(checkpointer.freeze());
    FERRY_TRY(route.copy(checkpointer, *restorer));
    FERRY_TRY(restorer->publish());
    process_->send_signal(SIGKILL);
    moved_ = FERRY_TRY(restorer->release());
    return hear_echo();
  }

 private:
  // A rank has descriptors and files of its own, and `cat` has none that would need these
  // calls.
  Result<> try_further_calls() const {
    const int pid = process_->pid();
    const Fd pidfd = FERRY_TRY(open_pidfd(pid));
    if (const Result<Fd> input = borrow(pidfd.get(), STDIN_FILENO); !input)
      return fail("a move needs the system call pidfd_getfd: {}", input.error().message);
    if (syncfs(socket_.get()) != 0) return fail_errno("a move needs the system call syncfs");
    return {};
  }

  Result<HostResources> make_host_resources() {
    auto [ours, theirs] = FERRY_TRY(make_socket_pair(SOCK_STREAM));
    socket_ = std::move(ours);
    std::error_code error;
    const std::filesystem::path temporary = std::filesystem::temp_directory_path(error);
    if (error) return fail("TMPDIR is not a directory: {}", error.message());
    HostResources host_resources{.scratch_directory =
                                     temporary / fmt::format("ferry-check-{:x}", random_number())};
    for (const int number : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
      host_resources.external_fds.push_back({number, Fd(fcntl(theirs.get(), F_DUPFD_CLOEXEC, 0))});
    }
    return host_resources;
  }

  Result<> hear_echo() const {
    char letter = '?';
    pollfd answer{socket_.get(), POLLIN};
    const bool heard = send(socket_.get(), "x", 1, MSG_NOSIGNAL) == 1 &&
                       poll(&answer, 1, answer_timeout_milliseconds) == 1 &&
                       read(socket_.get(), &letter, 1) == 1;
    if (!heard || letter != 'x') return fail("a trial process does not answer");
    return {};
  }

  Fd socket_;
  std::unique_ptr<Process> process_;
  std::unique_ptr<Process> moved_;
};

Finding finding(std::string subject, const Result<>& outcome, const std::string& success) {
  return {std::move(subject), outcome.has_value(), outcome ? success : outcome.error().message};
}

Finding tracking_finding(const Result<>& outcome) {
  std::string detail = "the kernel tracks dirty pages during a pre-copy";
  if (!outcome) {
    detail =
        fmt::format("{}; without dirty tracking, which needs Linux 6.7, ranks freeze for longer",
                    outcome.error().message);
  }
  return {std::string(dirty_tracking_subject), outcome.has_value(), detail, /*required=*/false};
}

}  // namespace

std::vector<Finding> check_host() {
  utsname names{};
  uname(&names);
  std::vector<Finding> findings{
      {"kernel", true, names.release},
      {"cpu", true, fmt::format("{}", fmt::join(host_cpu_features(), " "))}};
  Trial trial;
  findings.push_back(
      finding("namespaces", trial.start(), "a process keeps its pid, clocks and host name"));
  if (!findings.back().ok) return findings;
  findings.push_back(
      finding("groups", trial.use_groups(), "ranks can chgrp to each of your groups"));
  findings.back().required = false;
  findings.push_back(tracking_finding(trial.track_dirty_pages()));
  findings.push_back(finding("move", trial.move(), "a trial process moved and went on"));
  return findings;
}

}  // namespace ferry::image
