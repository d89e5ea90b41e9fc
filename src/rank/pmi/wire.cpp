#include "rank/pmi/wire.h"

#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <future>

#include "base/fd.h"
#include "base/own_descriptor.h"
#include "base/timeouts/rank.h"
#include "image/guest/next.h"
#include "protocol/mpi_variables.h"
#include "rank/background_thread.h"
#include "rank/endpoint.h"
#include "rank/export.h"
#include "rank/pmi/line.h"
#include "rank/pmi/placement.h"
#include "rank/pmi/start_up.h"
#include "rank/pmi/store.h"
#include "rank/replay/calls.h"
#include "rank/symbols.h"

namespace ferry::rank::pmi {
namespace {

std::atomic<int> library_end = -1;  // of the socket
// The other end. It outlasts the thread, so that its number never changes hands while the program
// may be closing all descriptors.
std::atomic<int> server_end = -1;
std::atomic<pid_t> server_pid = 0;
std::atomic<bool> has_reported_abort = false;
std::atomic<int> abort_status = 0;

std::string answer_get(const std::string& key) {
  const std::optional<std::string> value = Store::instance().get(key);
  if (!value) return "get_result rc=-1 msg=not_found value=unknown";
  return fmt::format("get_result rc=0 msg=success value={}", *value);
}

// This comes before the handlers of atexit, since one of those may hang. A stream whose reader is
// stuck must not keep the job from ending.
void flush_as_exit_does() try {
  const auto flush_units = find_next<void(const int*)>("_gfortran_flush_i4");
  const auto flushed = std::make_shared<std::promise<void>>();
  const std::future<void> end = flushed->get_future();
  start_thread_without_signals([flush_units, flushed] {
    fcloseall();  // in glibc, the same code as in exit(); it closes no descriptor
    if (flush_units != nullptr) flush_units(nullptr);
    flushed->set_value();
  }).detach();
  end.wait_for(timeouts::abort_flush);
} catch (const std::exception&) {
  // No memory or no thread is left, which is a common reason to abort. The code must get out.
  return;
}

void handle_abort(std::string_view line) noexcept {
  abort_status = std::atoi(field(line, "exitcode").c_str());
  flush_as_exit_does();
  report_abort(abort_status);
  has_reported_abort = true;
}

// The caller may be a signal's handler that has interrupted malloc, so the serving thread does all
// that allocates. That thread may be in a barrier, and a fork or a twin has none.
bool has_server_handled_abort(std::string_view line) {
  if (getpid() != server_pid || is_twin()) return false;
  if (FERRY_NEXT(write)(library_end, line.data(), line.size()) != std::ssize(line)) return false;
  const Instant limit = Clock::now() + 2 * timeouts::abort_flush;
  while (!has_reported_abort && Clock::now() < limit)
    std::this_thread::sleep_for(timeouts::abort_poll_interval);
  return has_reported_abort;
}

// The handlers of atexit have until the agent's SIGKILL. One of them may abort again.
[[noreturn]] void abort_and_exit(std::string_view line) {
  static std::atomic<pthread_t> exiting_thread{};
  if (pthread_t first{}; !exiting_thread.compare_exchange_strong(first, pthread_self())) {
    if (first != pthread_self()) std::this_thread::sleep_for(timeouts::abort_exit);
    _exit(abort_status);
  }
  std::ignore = std::signal(SIGTERM, SIG_IGN);
  if (!has_server_handled_abort(line)) handle_abort(line);
  std::exit(abort_status);
}

std::string answer(const std::string& line) {
  const std::string command = field(line, "cmd");
  if (command == "get") return answer_get(field(line, "key"));
  if (command == "put") {
    Store::instance().put(field(line, "key"), field(line, "value"));
    return "put_result rc=0 msg=success";
  }
  if (command == "barrier_in") {
    Store::instance().barrier();
    return "barrier_out";
  }
  if (command == "init") {
    note_launcher_found();
    return "response_to_init pmi_version=1 pmi_subversion=1 rc=0";
  }
  if (command == "finalize") {
    leave_job();
    return "finalize_ack";
  }
  // No rank can have published a name.
  if (command == "lookup_name") return "lookup_result rc=1 msg=service_not_found";
  if (command == "abort") {
    handle_abort(line);
    return "abort_result";
  }
  if (command == "get_maxes") {
    return fmt::format("maxes kvsname_max={} keylen_max={} vallen_max={}", name_bytes_max,
                       key_bytes_max, value_bytes_max);
  }
  if (command == "get_appnum") return fmt::format("appnum appnum={}", application_number());
  if (command == "get_my_kvsname") return fmt::format("my_kvsname kvsname={}", job_name());
  if (command == "get_universe_size") {
    return fmt::format("universe_size size={}", Endpoint::instance().size());
  }
  refuse_dynamic_processes();
}

void serve(int socket) {
  std::string unanswered;
  std::array<char, 4 * kibibyte> buffer;
  for (ssize_t count = 0; (count = read(socket, buffer.data(), buffer.size())) != 0;) {
    if (count < 0 && errno != EINTR) return;
    unanswered.append(buffer.data(), std::max<ssize_t>(count, 0));
    for (std::size_t end = 0; (end = unanswered.find('\n')) != std::string::npos;) {
      const std::string reply = fmt::format("cmd={}\n", answer(unanswered.substr(0, end)));
      if (!write_all(socket, as_bytes(reply))) return;
      unanswered.erase(0, end + 1);
    }
  }
}

}  // namespace

void serve_on_descriptor() {
  note_hydra_expected();
  auto ends = make_socket_pair(SOCK_STREAM);
  if (!ends) refuse(ends.error().message);
  library_end = above_standard(std::move(ends->first)).release();
  setenv("PMI_FD", std::to_string(library_end).c_str(), 1);
  // Set these again, because a wrapper may have changed them.
  setenv("PMI_RANK", std::to_string(Endpoint::instance().rank()).c_str(), 1);
  setenv("PMI_SIZE", std::to_string(Endpoint::instance().size()).c_str(), 1);
  server_end = above_standard(std::move(ends->second)).release();
  server_pid = getpid();
  start_background_thread([] { serve(server_end); }).detach();
}

int served_descriptor() {
  return server_end;
}

// Intercepts MPICH's request to abort. MPICH writes that request, does not wait for an answer, and
// returns to the program. It does so for MPI_Abort and for fatal errors, and write() is the only
// call that both cases make.
FERRY_EXPORT ssize_t write(int descriptor, const void* data, std::size_t bytes) {
  if (descriptor == library_end && descriptor >= 0) {
    const std::string_view line(static_cast<const char*>(data), bytes);
    if (line.starts_with("cmd=abort ")) abort_and_exit(line);
  }
  if (descriptor == protocol::unserved_pmi_descriptor) stop_if_wrappers_were_missed();
  return FERRY_NEXT(write)(descriptor, data, bytes);
}

}  // namespace ferry::rank::pmi
