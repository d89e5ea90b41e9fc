#include "image/kept.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <future>
#include <thread>

#include "base/catching.h"
#include "base/codec.h"
#include "base/hang_watch.h"
#include "base/installation.h"
#include "base/packet.h"
#include "base/refusal.h"
#include "base/retry.h"
#include "base/scratch_variable.h"
#include "base/spawn.h"
#include "base/timeouts/image.h"
#include "image/files/fuse_mounts.h"
#include "image/keeper/pid_behind.h"
#include "image/keeper/privileged_requests.h"
#include "image/local/roots.h"
#include "image/local/system_changes.h"
#include "image/namespace_advice.h"
#include "protocol/topic.h"

namespace ferry::image {
namespace {

void reap(int pid) {
  TEMP_FAILURE_RETRY(waitpid(pid, nullptr, 0));
}

// The keeper removes the directory itself, unless it was killed.
void clean_up(int keeper_pid, const std::string& scratch_directory) {
  if (keeper_pid != 0) reap(keeper_pid);
  std::error_code ignored;
  std::filesystem::remove_all(scratch_directory, ignored);
}

void set_variable(std::vector<std::string>& environment, const std::string& name,
                  const std::string& value) {
  std::erase_if(environment, [&](const auto& entry) { return entry.starts_with(name + '='); });
  environment.push_back(name + '=' + value);
}

Result<> add_fuse_mounts(keeper::Orders& orders) {
  const Mounts mounts = FERRY_TRY(local::describe_disks()).mounts;
  for (const Mount& mount : mounts) {
    if (is_writable_fuse(mount)) orders.fuse_mounts.push_back(mount.point);
  }
  return {};
}

// A lack of processes passes, so the rank must not be started without namespaces because of it.
Error with_advice(const Error& error, bool is_from_isolating) {
  if (error.error_number == EAGAIN)
    return {fmt::format("{}; {}", error.message, process_limit_advice), EAGAIN};
  if (!is_from_isolating) return error;
  return {.message = fmt::format("{}; {}", error.message, namespace_advice(error)),
          .kind = ErrorKind::no_namespaces};
}

template <class Reply>
auto value_of(const std::string& text) -> Result<std::variant_alternative_t<0, Reply>> {
  Reply reply = FERRY_TRY(decode<Reply>(as_bytes(text)));
  if (const auto* error = std::get_if<Error>(&reply)) return tl::unexpected(*error);
  return std::get<0>(std::move(reply));
}

}  // namespace

Result<std::vector<ExternalFdMark>> marks_of(const std::vector<ExternalFd>& external_fds) {
  std::vector<ExternalFdMark> marks;
  for (const auto& [number, descriptor] : external_fds) {
    struct stat status{};
    const int flags = fcntl(descriptor.get(), F_GETFL);
    if (flags < 0 || fstat(descriptor.get(), &status) != 0)
      return fail_errno("cannot look at the rank's descriptor {}", number);
    marks.push_back(
        {number, status.st_dev, status.st_ino, flags & O_ACCMODE, isatty(descriptor.get()) == 1});
  }
  return marks;
}

Result<std::unique_ptr<Kept>> Kept::start(keeper::Orders orders,
                                          const HostResources& host_resources,
                                          std::optional<keeper::ExecSettings> settings) {
  auto kept = std::make_unique<Kept>();
  if (!orders.identity)
    kept->scratch_directory_ = std::filesystem::absolute(host_resources.scratch_directory);
  orders.scratch_directory = kept->scratch_directory_;
  orders.cpus = host_resources.cpus;
  for (const ExternalFd& external_fd : host_resources.external_fds)
    orders.external_fd_numbers.push_back(external_fd.number);
  const auto& scratch = orders.identity ? orders.identity->scratch_path : orders.scratch_directory;
  set_variable(orders.environment, scratch_variable, scratch);
  kept->scratch_path_ = scratch;
  if (orders.identity && host_resources.watches_fuse) FERRY_TRY(add_fuse_mounts(orders));
  if (orders.identity && host_resources.system_changes)
    kept->watch_ = FERRY_TRY(host_resources.system_changes->watch());
  FERRY_TRY(kept->spawn(settings));
  FERRY_TRY(kept->send_orders(orders, host_resources));
  const WorkingAt working(kept->scratch_directory_);  // which the keeper makes
  FERRY_TRY(kept->await_start());
  return kept;
}

Kept::~Kept() {
  if (guards_stores_) ask(keeper::ReleaseStores{});
  socket_.reset();
  const Result<> begun = catching([this] {
    std::packaged_task<void(int, std::string)> cleanup(clean_up);
    const std::future<void> cleaned_up = cleanup.get_future();
    std::thread(std::move(cleanup), keeper_pid_, scratch_directory_).detach();
    cleaned_up.wait_for(timeouts::dropped_process_exit);
    return Result<>();
  });
  if (!begun) clean_up(keeper_pid_, scratch_directory_);
}

Result<> Kept::spawn(std::optional<keeper::ExecSettings> settings) {
  std::vector<std::string> arguments{keeper_program()};
  if (settings) {
    arguments.push_back(std::to_string(settings->personality));
    arguments.push_back(std::to_string(settings->stack_limit));
  }
  auto [ours, theirs] = FERRY_TRY(make_socket_pair(SOCK_SEQPACKET));
  socket_ = std::move(ours);
  const Fd nothing = FERRY_TRY(open_file("/dev/null", O_RDWR));
  static_assert(keeper::host_socket == 3);
  // A restore target is a fork of the keeper. The kernel must not write to the rseq area of a C
  // library that is no longer there.
  const Spawning spawning{
      .arguments = arguments,
      .descriptors = {nothing.get(), nothing.get(), nothing.get(), theirs.get()},
      .environment = std::vector<std::string>{"GLIBC_TUNABLES=glibc.pthread.rseq=0"},
      .blocks_signals = true};
  const auto keeper = watch_ ? watch_->spawn(spawning) : ferry::spawn(spawning);
  // The error number is dropped, because it would be mistaken for that of a missing program.
  if (!keeper) return fail("{}", keeper.error().message);
  keeper_pid_ = *keeper;
  return {};
}

Result<> Kept::send_orders(const keeper::Orders& orders,
                           const HostResources& host_resources) const {
  const Fd text(memfd_create("orders", MFD_CLOEXEC));
  FERRY_TRY(write_all(text.get(), encode(orders)));
  lseek(text.get(), 0, SEEK_SET);
  std::vector<int> descriptors{text.get()};
  for (const ExternalFd& external_fd : host_resources.external_fds)
    descriptors.push_back(external_fd.descriptor.get());
  if (watch_) descriptors.push_back(watch_->lease.get());
  FERRY_TRY(send_packet(socket(), as_bytes(std::to_string(protocol::wire_version)), descriptors));
  return {};
}

Result<> Kept::await_start() {
  auto packet = receive_packet(socket());
  if (!packet) return fail("ferry-keeper ended before it started the process");
  if (const std::string text(as_text((*packet)->bytes));
      text.starts_with(keeper::privileged_complaint))
    return tl::unexpected(Error{.message = text, .kind = ErrorKind::no_namespaces});
  const auto report = FERRY_TRY(decode<keeper::Report>((*packet)->bytes));
  if (const auto* error = std::get_if<Error>(&report))
    return tl::unexpected(with_advice(*error, false));
  if (const auto* denied = std::get_if<keeper::CannotIsolate>(&report)) {
    return tl::unexpected(with_advice(denied->error, true));
  }
  if (const auto* isolated = std::get_if<keeper::Isolated>(&report)) {
    reap(std::exchange(keeper_pid_, isolated->keeper_pid));
    return await_start();
  }
  started_ = std::get<keeper::Started>(report);
  pid_ = started_.pid;
  if ((*packet)->descriptors.empty()) return {};
  pidfd_ = std::move((*packet)->descriptors.front());
  pid_ = FERRY_TRY(keeper::pid_behind(pidfd()));
  return {};
}

// Only peeks at the status, so that the socket stays readable.
std::optional<int> Kept::wait_status() const {
  int status = 0;
  const ssize_t size = retry_system_call(
      [&] { return recv(socket(), &status, sizeof status, MSG_PEEK | MSG_DONTWAIT); });
  if (size < 0 && errno == EAGAIN) return std::nullopt;
  return size == sizeof status ? status : SIGKILL;  // the death of the keeper kills the process
}

std::optional<int> Kept::status_of_exit() const {
  const std::optional<int> status = wait_status();
  return status && *status == W_EXITCODE(WEXITSTATUS(*status), 0) ? status : std::nullopt;
}

Result<> Kept::await_end() const {
  pollfd notice{socket(), POLLIN};
  const auto wait_ms = static_cast<int>(timeouts::keeper_notice / 1ms);
  if (retry_system_call([&] { return poll(&notice, 1, wait_ms); }) == 1) return {};
  return fail("ferry-keeper has not noticed the end of the first process");
}

void Kept::ask(const keeper::Request& request) const {
  std::ignore = send_packet(socket(), encode(request));  // a dead keeper has nothing left to do
}

void Kept::guard(const keeper::GuardStore& store) {
  guards_stores_ = true;
  ask(store);
}

Result<std::string> Kept::ask_and_wait(const keeper::Request& request) const {
  Pipe pipe = FERRY_TRY(make_pipe());
  const std::array descriptors{pipe.write_end.get()};
  FERRY_TRY(send_packet(socket(), encode(request), descriptors));
  pipe.write_end.reset();
  std::string text = FERRY_TRY(read_to_end(pipe.read_end.get()));
  if (text.empty()) return fail("ferry-keeper has ended");
  return text;
}

Result<std::vector<std::string>> Kept::unused_fuse_mounts() const {
  const std::string text = FERRY_TRY(ask_and_wait(keeper::ListUnusedMounts{}));
  return decode<std::vector<std::string>>(as_bytes(text));
}

Result<keeper::PidCounter> Kept::access_pid_counter(const keeper::AccessPidCounter& request) const {
  return value_of<keeper::PidCounterReply>(FERRY_TRY(ask_and_wait(request)));
}

Result<std::vector<keeper::StartTime>> Kept::start_times(
    std::vector<keeper::StartTime> restored) const {
  return value_of<keeper::StartTimesReply>(
      FERRY_TRY(ask_and_wait(keeper::AccessStartTimes{std::move(restored)})));
}

Result<> Kept::set_last_pid(std::int32_t pid) const {
  FERRY_TRY(access_pid_counter({pid}));
  return {};
}

}  // namespace ferry::image
