#include "image/process.h"

#include <fcntl.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <csignal>

#include "image/process_state.h"

namespace ferry::image {
namespace {

// A socket's choice of signal has no effect without O_ASYNC, and travels with it: a place for a
// mark.
constexpr int transient_mark = SIGSTKFLT;

// Consecutive within a job, because programs name files after their pid; spread between jobs; and
// under the smallest usual pid_max, 32,768, for up to 16,384 processes.
int pid_for(const Launch& launch) {
  return static_cast<int>(1000 + launch.job % 15000 + launch.index);
}

keeper::Identity first_identity(const Launch& launch) {
  utsname names{};
  uname(&names);
  return {.pid = pid_for(launch),
          .host_name = names.nodename,
          .scratch_path = fmt::format("/tmp/ferry-tmpdir.{}", geteuid())};
}

}  // namespace

Result<std::unique_ptr<Process>> Process::start(const Launch& launch, Berth berth) {
  if (launch.arguments.empty()) return fail("there is no program to run");
  auto state = std::make_unique<State>();
  state->tethers = marks_of(berth.tethers);
  state->cpus = berth.cpus;
  keeper::Orders orders{.arguments = launch.arguments,
                        .environment = launch.environment,
                        .working_directory = launch.working_directory,
                        .descriptor_limit = first_descriptor_limit()};
  if (launch.movable) {
    orders.identity = first_identity(launch);
    state->identity = *orders.identity;
  } else {
    state->identity = fail("it was not started as movable");
  }
  auto kept = Kept::start(orders, berth);
  if (!kept && kept.error().error_number == no_namespaces_error) {
    state->identity = fail("it runs without namespaces: {}", kept.error().message);
    orders.identity.reset();
    kept = Kept::start(orders, berth);
  }
  state->kept = FERRY_TRY(std::move(kept));
  return std::make_unique<Process>(std::move(state));
}

Process::Process(std::unique_ptr<State> state) : state_(std::move(state)) {}

Process::~Process() = default;

int Process::pid() const {
  return state_->kept->pid();
}

int Process::exit_notice() const {
  return state_->kept->socket();
}

std::optional<int> Process::wait_status() {
  return state_->kept->wait_status();
}

void Process::send_signal(int number) {
  state_->kept->ask(keeper::Signal{number});
}

void mark_transient(int socket) {
  fcntl(socket, F_SETSIG, transient_mark);
}

bool is_transient(int socket) {
  return fcntl(socket, F_GETSIG) == transient_mark;
}

}  // namespace ferry::image
