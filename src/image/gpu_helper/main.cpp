// ferry-gpu: makes an agent's calls to NVIDIA's driver, so that a driver that hangs or crashes
// cannot take the agent along. It answers the requests that come on descriptor 0, and ends as soon
// as the agent's end of that socket closes.
//
// It declares what it uses of cuda.h and nvml.h, so ferry builds without them.
#include <dlfcn.h>
#include <poll.h>
#include <unistd.h>

#include <thread>

#include "base/codec.h"
#include "base/packet.h"
#include "base/text.h"
#include "base/timeouts/gpu.h"
#include "image/gpu/messages.h"
#include "image/gpu_helper/huge_pages.h"

namespace ferry::image::gpu {
namespace {

constexpr const char* cuda = "libcuda.so.1";
constexpr const char* nvml = "libnvidia-ml.so.1";
constexpr int cuda_not_supported = 801;

using Uuid = std::array<std::uint8_t, 16>;
enum class ProcessState : std::uint8_t { running, locked, checkpointed };

struct LockArguments {
  std::uint32_t timeout_milliseconds = 0;
  std::array<std::uint32_t, 15> reserved{};
};

struct RestoreArguments {
  const std::array<Uuid, 2>* pairs = nullptr;
  std::uint32_t pair_count = 0;
  std::array<std::uint32_t, 13> reserved{};
};

struct NvmlMemory {
  std::uint64_t total, free, used;
};

struct NvmlProcess {
  std::int32_t pid;
  std::uint64_t bytes;
  std::array<std::uint32_t, 2> instances;
};

template <class... Arguments>
Result<int> status_of(const char* library, const char* name, Arguments... arguments) {
  void* const handle = dlopen(library, RTLD_NOW);
  if (handle == nullptr) return fail("NVIDIA's driver cannot be loaded: {}", dlerror());
  void* const function = dlsym(handle, name);
  if (function == nullptr) return fail("{} lacks {}; install driver 580 or later", library, name);
  return reinterpret_cast<int (*)(Arguments...)>(function)(arguments...);
}

// The error's number is the library's.
template <class... Arguments>
Result<> call(const char* library, const char* name, Arguments... arguments) {
  const int status = FERRY_TRY(status_of(library, name, arguments...));
  if (status == 0) return {};
  const char* text = nullptr;
  if (library == cuda) std::ignore = status_of(cuda, "cuGetErrorName", status, &text);
  const std::string said = text != nullptr ? text : fmt::format("error {}", status);
  return tl::unexpected(Error{fmt::format("{} has returned {}", name, said), status});
}

template <class... Arguments>
Result<std::string> text_from(const char* name, Arguments... arguments) {
  std::array<char, 96> text{};
  FERRY_TRY(call(nvml, name, arguments..., text.data(), static_cast<unsigned>(text.size())));
  return text.data();
}

Result<Device> describe(unsigned index) {
  void* handle = nullptr;
  FERRY_TRY(call(nvml, "nvmlDeviceGetHandleByIndex_v2", index, &handle));
  Device device{FERRY_TRY(text_from("nvmlDeviceGetUUID", handle)),
                FERRY_TRY(text_from("nvmlDeviceGetName", handle))};
  unsigned mode = 0;
  unsigned next_mode = 0;
  device.has_mig = call(nvml, "nvmlDeviceGetMigMode", handle, &mode, &next_mode) && mode != 0;
  if (device.has_mig) return device;  // only root may ask for the rest
  NvmlMemory memory{};
  FERRY_TRY(call(nvml, "nvmlDeviceGetMemoryInfo", handle, &memory));
  device.total_bytes = memory.total;
  device.free_bytes = memory.free;
  std::array<NvmlProcess, 512> processes{};
  unsigned count = processes.size();
  FERRY_TRY(
      call(nvml, "nvmlDeviceGetComputeRunningProcesses_v3", handle, &count, processes.data()));
  for (const NvmlProcess& each : std::span(processes).first(count))
    device.contexts.push_back({each.pid, std::min(each.bytes, memory.used)});
  return device;
}

Result<Survey> survey() {
  FERRY_TRY(call(nvml, "nvmlInit_v2"));
  Survey found{FERRY_TRY(text_from("nvmlSystemGetDriverVersion"))};
  unsigned count = 0;
  FERRY_TRY(call(nvml, "nvmlDeviceGetCount_v2", &count));
  for (unsigned index = 0; index < count; ++index) {
    const Result<Device> device = describe(index);
    found.devices.push_back(device ? *device : Device{.fault = device.error().message});
  }
  return found;
}

Result<Uuid> parse_uuid(std::string_view text) {
  std::string digits(text.substr(text.find('-') + 1));
  std::erase(digits, '-');
  Uuid uuid{};
  if (digits.size() != 2 * uuid.size()) return fail("{} is not the UUID of a GPU", text);
  for (std::size_t i = 0; i < uuid.size(); ++i)
    uuid.at(i) = parse_number<std::uint8_t>(digits.substr(2 * i, 2), 16).value_or(0);
  return uuid;
}

Result<> lock(int pid) {
  LockArguments arguments{timeouts::gpu_lock / 1ms};
  return call(cuda, "cuCheckpointProcessLock", pid, &arguments);
}

Result<> checkpoint(int pid) {
  std::array<std::uint64_t, 8> reserved{};
  return call(cuda, "cuCheckpointProcessCheckpoint", pid, &reserved);
}

Result<> restore(int pid, const std::vector<UuidPair>& names) {
  std::vector<std::array<Uuid, 2>> pairs;
  pairs.reserve(names.size());
  for (const auto& [from, to] : names) {
    const Uuid first = FERRY_TRY(parse_uuid(from));
    pairs.push_back({first, FERRY_TRY(parse_uuid(to))});
  }
  RestoreArguments arguments{pairs.data(), static_cast<std::uint32_t>(pairs.size())};
  return call(cuda, "cuCheckpointProcessRestore", pid, &arguments);
}

Result<> resume(const Request& request) {
  int number = 0;
  FERRY_TRY(call(cuda, "cuCheckpointProcessGetState", request.pid, &number));
  const auto state = static_cast<ProcessState>(number);
  if (state == ProcessState::running) return {};
  if (state > ProcessState::checkpointed) return fail("the driver has given the process up");
  if (state == ProcessState::checkpointed) FERRY_TRY(restore(request.pid, request.pairs));
  std::array<std::uint64_t, 8> reserved{};
  return call(cuda, "cuCheckpointProcessUnlock", request.pid, &reserved);
}

Result<Survey> obey(const Request& request) {
  if (request.call == Call::survey) return survey();
  FERRY_TRY(call(cuda, "cuInit", 0U));
  if (request.call == Call::lock) FERRY_TRY(lock(request.pid));
  if (request.call == Call::checkpoint)
    FERRY_TRY(with_huge_pages(request.drivers_thread, [&] { return checkpoint(request.pid); }));
  if (request.call == Call::resume) FERRY_TRY(resume(request));
  return {};
}

Result<> serve() {
  for (;;) {
    const Packet packet = FERRY_TRY(receive_packet(STDIN_FILENO)).value_or(Packet());
    const Result<Survey> done = obey(FERRY_TRY(decode<Request>(packet.bytes)));
    const Answer answer =
        done ? Answer{.survey = *done}
             : Answer{done.error().message, done.error().error_number == cuda_not_supported};
    FERRY_TRY(send_packet(STDIN_FILENO, encode(answer)));
  }
}

}  // namespace
}  // namespace ferry::image::gpu

int main() {
  unsetenv("CUDA_VISIBLE_DEVICES");  // a rank may see other GPUs than its agent
  std::thread([] {
    for (pollfd agent{STDIN_FILENO}; poll(&agent, 1, -1) != 1;) continue;
    _exit(0);
  }).detach();
  std::ignore = ferry::image::gpu::serve();
  _exit(0);
}
