// The process's one Engine, and its part in the start and the end of the process.
#include "rank/endpoint.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>

#include "base/agent_socket.h"
#include "base/codec.h"
#include "base/text.h"
#include "base/timeouts/rank.h"
#include "image/guest/kept_descriptors.h"
#include "link/fabric/device.h"
#include "protocol/report.h"
#include "protocol/topic.h"
#include "rank/engine/engine.h"
#include "rank/lent_memory.h"
#include "rank/neighbours.h"
#include "rank/replay/calls.h"

namespace ferry::rank {
namespace {

pid_t own_pid = 0;  // a forked child has another pid, and is not part of the job
std::atomic<bool> finalized = false;

bool is_packet_socket(int descriptor) {
  int type = 0;
  socklen_t size = sizeof type;
  return getsockopt(descriptor, SOL_SOCKET, SO_TYPE, &type, &size) == 0 && type == SOCK_SEQPACKET;
}

// Reports through the agent if possible, so that the job prints the error once and no wrapper can
// hide it.
[[noreturn]] void stop_for_lack_of(const char* variable) {
  const std::string reason = fmt::format(
      "the program's MPI cannot find ferry as its launcher: {} is not set; a wrapper such as "
      "`env -i` must pass the environment on (see docs/reference/mpi.md)",
      variable);
  const protocol::FromRank abort = protocol::Abort{protocol::exit_stopped_by_ferry, reason};
  if (is_packet_socket(agent_socket_number) &&
      send_packet(agent_socket_number, encode(abort)) == true)
    _exit(protocol::exit_stopped_by_ferry);
  stop_process(reason);
}

std::uint32_t number_from_environment(const char* name) {
  const char* const text = std::getenv(name);
  const auto number = parse_number<std::uint32_t>(text != nullptr ? text : "");
  if (!number) stop_for_lack_of(name);
  return *number;
}

Fd agent_socket() {
  const auto number = static_cast<int>(number_from_environment(protocol::agent_socket_variable));
  if (fcntl(number, F_GETFD) < 0) {
    stop_process(fmt::format(
        "descriptor {} should lead to ferry's agent but is closed; a rank can start MPI only once, "
        "and a wrapper must pass its descriptors on",
        number));
  }
  if (!is_packet_socket(number)) {
    stop_process(fmt::format(
        "descriptor {} should lead to ferry's agent, but a wrapper has opened a file there; let it "
        "use another number",
        number));
  }
  return Fd(number);
}

// For the calls that are not in the replay log.
void end_if_twin() {
  if (is_twin()) end_twin(replay::LogState::diverged);
}

// A failed rank ends the job, so only a clean exit has reason to wait for its messages.
void linger_at_exit(int status, void* argument) {
  end_if_twin();
  Engine& engine = *static_cast<Engine*>(argument);
  if (status == 0 && !finalized && getpid() == own_pid && engine.is_usable()) engine.linger();
}

RdmaOptions read_rdma_options(std::uint32_t size) {
  const std::string_view kind = std::getenv(protocol::link_variable) ?: "auto";
  if (kind == "tcp" || size == 1) return {};
  return {link::fabric::choose_driver(kind, std::getenv), kind != "auto"};
}

// An upgrade may have replaced this library since the agent started.
void check_wire_version() {
  const char* const agents = std::getenv(wire_version_variable);
  if (agents == nullptr || agents == std::to_string(protocol::wire_version)) return;
  stop_process(
      fmt::format("this rank's library has wire version {} and its agent has {}; install a new "
                  "ferry beside one "
                  "that jobs use, and not over it",
                  protocol::wire_version, agents));
}

Engine& join_job() {
  check_wire_version();
  const Rank rank = number_from_environment(protocol::rank_variable);
  const std::uint32_t size = number_from_environment(protocol::size_variable);
  is_neighbour(rank);  // it reads the environment, which the service thread must not
  auto* const engine = new Engine(rank, size, agent_socket(), {.links = links_that_fit(size)},
                                  read_rdma_options(size));
  own_pid = getpid();
  on_exit(linger_at_exit, engine);
  return *engine;
}

bool is_for_a_window(const Completion& completion) {
  return completion.lane == Lane::window;
}

bool is_an_order(const Completion& completion) {
  return is_for_a_window(completion) && completion.kind == Completion::Kind::received &&
         completion.label.data == more_may_follow;
}

// Returns how many other completions there are, and moves those to the front.
std::size_t pass_to_windows(std::span<Completion> completions) {
  std::size_t others = 0;
  for (const Completion& completion : completions) {
    if (is_for_a_window(completion)) {
      static_cast<Listener*>(completion.context)->handle(completion);
    } else {
      completions[others++] = completion;
    }
  }
  return others;
}

// The service thread's calls are not the program's, so no twin waits for them.
template <class Run>
[[gnu::always_inline]] inline bool post(const Engine& engine, Lane lane, const Post& call,
                                        Run run) {
  if (lane == Lane::window && engine.is_service_thread()) [[unlikely]]
    return run();
  return call_post(call, run);
}

}  // namespace

Endpoint::Endpoint(Engine& engine)
    : engine_(engine),
      group_(number_from_environment(protocol::group_variable)),
      first_node_(number_from_environment(protocol::first_node_variable)) {}

Endpoint& Endpoint::instance() {
  static Endpoint endpoint(join_job());
  return endpoint;
}

Rank Endpoint::rank() const {
  return engine_.rank();
}

std::uint32_t Endpoint::size() const {
  return engine_.size();
}

void Endpoint::send(Lane lane, const Label& label, ByteView message, void* context) {
  post(engine_, lane, {CallKind::send, message.size(), context}, [&] {
    engine_.send(lane, label, message, context);
    return true;
  });
}

void Endpoint::inject(Lane lane, const Label& label, ByteView message) {
  call_post({CallKind::inject, message.size()}, [&] {
    engine_.inject(lane, label, message);
    return true;
  });
}

bool Endpoint::try_inject(Lane lane, const Label& label, ByteView message) {
  return post(engine_, lane, {CallKind::try_inject, message.size()},
              [&] { return engine_.try_inject(lane, label, message); });
}

void Endpoint::receive(Lane lane, const Pattern& pattern, MutableByteView buffer, void* context) {
  post(engine_, lane, {CallKind::receive, buffer.size(), context, buffer.data()}, [&] {
    engine_.receive(lane, pattern, buffer, context);
    return true;
  });
}

bool Endpoint::cancel_receive(Lane lane, void* context) {
  return call_post({CallKind::cancel_receive},
                   [&] { return engine_.cancel_receive(lane, context); });
}

bool Endpoint::is_filling(void* context) {
  return call_post({CallKind::cancel_receive}, [&] { return engine_.is_filling(context); });
}

std::optional<ProbeResult> Endpoint::peek(Lane lane, const Pattern& pattern, bool claim) {
  return call_peek([&] { return engine_.peek(lane, pattern, claim); });
}

void Endpoint::receive_claimed(Lane /*lane*/, void* claim, MutableByteView buffer, void* context) {
  call_post({CallKind::receive, buffer.size(), context, buffer.data()}, [&] {
    engine_.receive_claimed(claim, buffer, context);
    return true;
  });
}

std::size_t Endpoint::poll(Lane lane, std::span<Completion> completions) {
  // An order often has another behind it, and the program may not poll again for long.
  constexpr int polls_max = 64;
  for (int polls = 1;; ++polls) {
    const auto found =
        completions.first(call_poll(completions, [&] { return engine_.poll(lane, completions); }));
    if (std::ranges::none_of(found, is_for_a_window)) [[likely]]
      return found.size();
    const bool has_order = std::ranges::any_of(found, is_an_order);
    const std::size_t left = pass_to_windows(found);
    if (left > 0 || !has_order || polls == polls_max) return left;
  }
}

void Endpoint::keep_long_messages_eager() {
  Engine::keep_long_messages_eager();
}

void Endpoint::note_kept(Rank sender, std::size_t bytes) {
  call_unlogged([&] { engine_.note_kept(sender, bytes); });
}

void Endpoint::note_taken(Rank sender, std::size_t bytes) {
  call_unlogged([&] { engine_.note_taken(sender, bytes); });
}

void Endpoint::wake_waiters() {
  call_unlogged([&] { engine_.wake_waiters(); });
}

void note_request_completed() {
  if (getpid() == own_pid) Endpoint::instance().wake_waiters();
}

Result<> Endpoint::map_group_memory(std::uint64_t id, std::span<const Rank> members,
                                    MutableByteView place) {
  end_if_twin();
  return engine_.map_group_memory({id, place.size(), {members.begin(), members.end()}},
                                  place.data());
}

void Endpoint::release_group_memory(std::uint64_t id) {
  end_if_twin();
  engine_.report(protocol::ReleaseGroupMemory{id});
}

collectives::Seat Endpoint::take_seat(std::uint64_t roster, std::uint32_t ranks) {
  collectives::Seat seat;
  const auto run = [&] {
    seat = engine_.take_seat(roster, ranks);
    return collectives::Outcome();
  };
  while (!call_collective({reinterpret_cast<std::byte*>(&seat), sizeof seat, 1}, run)) continue;
  return seat;
}

void Endpoint::forget_roster(std::uint64_t roster) {
  call_unlogged([&] { engine_.forget_roster(roster); });
}

std::optional<collectives::Outcome> Endpoint::advance(const collectives::Call& call) {
  return call_collective(call.out, [&] { return engine_.advance(call); });
}

void Endpoint::finalize(bool may_fail_alone, bool may_die_alone) {
  end_if_twin();
  engine_.linger();
  if (!finalized.exchange(true)) engine_.report(protocol::Finalized{may_fail_alone, may_die_alone});
}

void Endpoint::keep_descriptors(bool keeps, int one_more) {
  if (!keeps) return void(image::is_kept_descriptor = nullptr);
  static const Engine& engine = instance().engine_;
  static const LentMemory& lent = LentMemory::instance();
  static const int other = one_more;
  image::is_kept_descriptor = [](int descriptor) {
    return descriptor >= 0 && !engine.is_service_thread() && getpid() == own_pid &&
           (descriptor == other || engine.has_descriptor(descriptor) ||
            lent.has_descriptor(descriptor));
  };
}

bool Endpoint::report_abort(int exit_status, std::string_view reason) {
  end_if_twin();
  if (getpid() != own_pid || !engine_.is_usable()) return false;
  engine_.report(protocol::Abort{exit_status, std::string(reason.substr(0, packet_bytes_max / 2))});
  return true;
}

void Endpoint::abort_job(int exit_status, std::string_view reason) {
  if (report_abort(exit_status, reason)) std::this_thread::sleep_for(timeouts::abort_exit);
  _exit(exit_status);
}

}  // namespace ferry::rank
