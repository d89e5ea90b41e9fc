#include "image/gpu/driver.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <algorithm>
#include <mutex>

#include "base/codec.h"
#include "base/detached.h"
#include "base/hang_watch.h"
#include "base/installation.h"
#include "base/log.h"
#include "base/packet.h"
#include "base/refusal.h"
#include "base/spawn.h"
#include "base/timeouts/gpu.h"

namespace ferry::image::gpu {
namespace {

void carry_least_free(const Survey& earlier, Survey& now) {
  for (Device& device : now.devices) {
    device.least_free_bytes = device.free_bytes;
    const auto known = std::ranges::find(earlier.devices, device.uuid, &Device::uuid);
    if (known != earlier.devices.end() && !device.contexts.empty())
      device.least_free_bytes = std::min(device.free_bytes, known->least_free_bytes);
  }
}

}  // namespace

Driver::Patience Driver::at_most(Duration time) {
  return [time, limit = Clock::now() + time]() -> Result<> {
    if (Clock::now() < limit) return check_not_abandoned();
    return fail_as(ErrorKind::hang, "the GPU's driver has not answered within {} s", time / 1s);
  };
}

Result<Answer> Driver::exchange(const Request& request, const Patience& patience) {
  if (pid_ == 0) {
    auto [ours, theirs] = FERRY_TRY(make_socket_pair(SOCK_SEQPACKET));
    const Fd nothing = FERRY_TRY(open_file("/dev/null", O_WRONLY));
    pid_ = FERRY_TRY(spawn({.arguments = {installed_file("ferry-gpu")},
                            .descriptors = {theirs.get(), nothing.get(), nothing.get()},
                            .blocks_signals = true}));  // Slurm signals all of a step
    socket_ = std::move(ours);
  }
  std::ignore = send_packet(socket_.get(), encode(request));  // a failure shows below
  for (pollfd end{socket_.get(), POLLIN}; poll(&end, 1, timeouts::gpu_poll_interval / 1ms) != 1;)
    FERRY_TRY(patience());
  const auto packet = receive_packet(socket_.get()).value_or(std::nullopt);
  if (!packet) return fail_transient("ferry-gpu, which calls the GPU's driver, has ended");
  return decode<Answer>(packet->bytes);
}

Result<Survey> Driver::ask(const Request& request, const Patience& patience) {
  Answer answer = FERRY_TRY(exchange(request, patience).or_else([this](auto&&) { end_helper(); }));
  if (answer.error.empty()) return std::move(answer.survey);
  return tl::unexpected(Error{answer.error, answer.is_unsupported ? ENOTSUP : 0});
}

// A process that hangs in the driver's kernel module may never end.
void Driver::end_helper() {
  if (pid_ == 0) return;
  socket_.reset();
  kill(pid_, SIGKILL);
  const auto reaped = run_detached([pid = std::exchange(pid_, 0)] { waitpid(pid, nullptr, 0); });
  if (!reaped) log_warning("ferry-gpu stays as a zombie: {}", reaped.error().message);
}

Result<Survey> survey_node(Duration age_max) {
  static std::mutex mutex;
  static std::optional<Instant> ended;
  static Result<Survey> last;
  const Instant asked = Clock::now();
  const std::scoped_lock lock(mutex);
  if (ended && *ended >= asked - age_max) return last;
  const auto patience = Driver::at_most(timeouts::gpu_call);
  Result<Survey> found = Driver().ask({Call::survey}, patience);
  FERRY_TRY(check_not_abandoned());
  ended = Clock::now();
  if (found) carry_least_free(last.value_or(Survey()), *found);
  return last = std::move(found);
}

Duration call_time_max(const Survey& node) {
  std::uint64_t used_bytes = 0;
  for (const Device& device : node.devices) used_bytes += device.total_bytes - device.free_bytes;
  return timeouts::gpu_call + timeouts::gpu_call_per_gibibyte * (used_bytes / mebibyte) / 1024;
}

}  // namespace ferry::image::gpu
