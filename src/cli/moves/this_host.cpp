#include "cli/moves/this_host.h"

#include <poll.h>
#include <unistd.h>

#include "agent/health/doorbell.h"
#include "base/packet.h"

namespace ferry::cli {
namespace {

// Any user can pose as an agent that never answers. A true one answers at once, unless it drains.
constexpr Duration patience_for_an_answer = 10s;
constexpr Duration patience_for_a_drain = 10min;

Instant limit_for_strangers(const move::DrainOrder& order, Instant limit) {
  if (!order.wait || geteuid() != 0) return std::min(limit, Clock::now() + patience_for_an_answer);
  return limit != never ? limit : Clock::now() + patience_for_a_drain;
}

Result<agent::DoorbellAnswer> await_answer(const Fd& socket, Instant limit) {
  pollfd entry{socket.get(), POLLIN};
  while (poll(&entry, 1, Clock::now() > limit ? 0 : 200) <= 0) {
    if (Clock::now() <= limit) continue;
    const ucred peer = agent::peer_of(socket.get());
    return fail("timed out waiting for process {} of user {}, which listens as an agent", peer.pid,
                peer.uid);
  }
  const auto packet = receive_packet(socket.get()).value_or(std::nullopt);
  if (!packet) return fail("an agent ended before it had answered");
  return decode<agent::DoorbellAnswer>(packet->bytes);
}

void add(const Result<agent::DoorbellAnswer>& answer, bool waited, Summary& summary) {
  if (!answer) return summary.add_failure(answer.error().message);
  const auto& [job, node, failure] = *answer;
  const std::string who = job.empty() ? "another user's job" : fmt::format("job {}: {}", job, node);
  if (!failure.empty()) return summary.add_failure(fmt::format("{}: {}", who, failure));
  summary.add_remark(fmt::format("{} is {}drained", who, waited ? "" : "being "));
}

}  // namespace

void drain_this_host(const move::DrainOrder& order, Instant limit, Summary& summary) {
  std::vector<Fd> sockets;
  for (const std::string& name : agent::find_doorbells()) {
    Result<Fd> socket = agent::ring_doorbell(name, order);
    if (socket) {
      sockets.push_back(std::move(*socket));
    } else if (socket.error().error_number != ECONNREFUSED) {  // that job has just ended
      summary.add_failure(socket.error().message);
    }
  }
  if (sockets.empty()) summary.add_remark("no job runs on this host");
  const Instant strangers_limit = limit_for_strangers(order, limit);
  for (const Fd& socket : sockets) {
    add(await_answer(socket, agent::is_trusted(socket.get()) ? limit : strangers_limit), order.wait,
        summary);
  }
}

}  // namespace ferry::cli
