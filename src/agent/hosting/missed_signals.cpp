#include "agent/hosting/missed_signals.h"

#include "base/log.h"
#include "base/timeouts/moves.h"

namespace ferry::agent {

// A signal at the destination counts as whichever of this node's is the nearest in time.
void MissedSignals::on_signal(int number) {
  const Instant now = Clock::now();
  const auto previous = latest_.find(number);
  const Duration age_max =
      std::min(timeouts::job_signal_skew,
               previous != latest_.end() ? (now - previous->second) / 2 : now - started_at_);
  latest_[number] = now;
  for (auto& [rank, arrival] : arrivals_) arrival.missed.erase(number);
  std::erase_if(departures_, [now](const auto& entry) {
    return now - entry.second.at > timeouts::job_signal_skew;
  });
  for (const auto& [rank, departure] : departures_) {
    const protocol::move::SignalMessage message =
        protocol::move::SignalAtSource{rank, departure.epoch, number, age_max};
    context_.mesh.send(departure.destination, net::Topic::late_signals, message);
  }
}

void MissedSignals::on_arrival(Rank rank, Epoch epoch, std::weak_ptr<image::Process> process) {
  departures_.erase(rank);
  arrivals_[rank] = {epoch, std::move(process), latest_};
}

void MissedSignals::on_departure(Rank rank, NodeId destination, Epoch epoch) {
  departures_[rank] = {destination, epoch, Clock::now()};
}

void MissedSignals::receive(const protocol::move::SignalAtSource& signal) {
  const auto arrival = arrivals_.find(signal.rank);
  if (arrival == arrivals_.end() || arrival->second.epoch != signal.epoch) return;
  const auto missed = arrival->second.missed.extract(signal.number);
  const auto process = arrival->second.process.lock();
  if (!missed || !process || Clock::now() - missed.mapped() > signal.age_max) return;
  const Result<> sent = process->deliver_to_all(signal.number);
  log_info("rank {}: has missed signal {} by its move: {}", signal.rank, signal.number,
           sent ? "it gets it now" : sent.error().message);
}

}  // namespace ferry::agent
