// What becomes of a device pointer that reaches code for the CPU.
#include <fmt/core.h>
#include <link.h>
#include <unistd.h>

#include <csignal>
#include <mutex>
#include <tuple>

#include "protocol/report.h"
#include "rank/device_memory.h"
#include "rank/pmi/start_up.h"

namespace ferry::rank {
namespace {

struct sigaction earlier_fault_action;

// The MPI library packs and reduces by itself in many calls, which ferry never sees. Any other
// fault goes to the earlier handler.
void on_memory_fault(int number, siginfo_t* fault, void* context) {
  constexpr std::string_view text =
      "ferry: the CPU has touched a GPU's memory. If an MPI call was given a device pointer, copy "
      "the data to the host first; docs/reference/gpus.md lists the calls that take device "
      "pointers\n";
  if (fault->si_code == SEGV_ACCERR && is_on_device(fault->si_addr)) {
    std::ignore = write(STDERR_FILENO, text.data(), text.size());
    _exit(protocol::exit_stopped_by_ferry);
  }
  const auto handler = earlier_fault_action.sa_handler;
  if (handler != SIG_DFL && handler != SIG_IGN &&
      (earlier_fault_action.sa_flags & SA_RESETHAND) == 0)
    return earlier_fault_action.sa_sigaction(number, fault, context);
  sigaction(number, &earlier_fault_action, nullptr);
  if (fault->si_code <= 0) raise(number);  // a true fault comes again by itself
}

std::mutex driver_mutex;
bool is_watching = false;

// It costs little unless a library has come since the last call.
bool has_new_driver() {
  static unsigned long long loads_seen = 0;
  unsigned long long loads = 0;
  const auto look = [](dl_phdr_info* object, std::size_t /*bytes*/, void* count) {
    *static_cast<unsigned long long*>(count) = object->dlpi_adds;
    if (object->dlpi_adds == loads_seen) return -1;
    return std::string_view(object->dlpi_name).find("libcuda.so") != std::string_view::npos ? 1 : 0;
  };
  const bool is_found = dl_iterate_phdr(look, &loads) > 0;
  loads_seen = loads;
  return is_found;
}

void take_driver() {
  if (cuda.get_attributes != nullptr || !has_new_driver() || !find_cuda()) return;
  sigaction(SIGSEGV, nullptr, &earlier_fault_action);
  struct sigaction action = earlier_fault_action;
  action.sa_sigaction = on_memory_fault;
  action.sa_flags = (action.sa_flags & (SA_ONSTACK | SA_NODEFER | SA_RESTART)) | SA_SIGINFO;
  sigaction(SIGSEGV, &action, nullptr);
}

}  // namespace

void watch_for_device_pointers() {
  const std::scoped_lock lock(driver_mutex);
  is_watching = true;
  take_driver();
  image::has_new_load = true;
}

// Another thread's dlopen of the driver may still be under way, so the looks then go on.
void look_at_new_libraries() {
  const std::scoped_lock lock(driver_mutex);
  if (!image::has_asked_for_cuda) image::has_new_load = false;
  if (is_watching) take_driver();
  if (!is_watching || cuda.get_attributes != nullptr) image::has_new_load = false;
}

// A copy to the device may return before it is complete.
void copy_with_cuda(void* to, const void* from, std::size_t bytes) {
  int status = cuda.copy(to, from, bytes);
  if (status == 0) status = cuda.await_stream(nullptr);
  if (status != 0)
    pmi::refuse(fmt::format("cannot copy a buffer of an MPI call: CUDA's error is {}", status));
}

void refuse_device_pointer(const char* where) {
  pmi::refuse(fmt::format(
      "the program gives MPI a device pointer {}, which ferry cannot carry; copy the data to the "
      "host first",
      where));
}

}  // namespace ferry::rank
