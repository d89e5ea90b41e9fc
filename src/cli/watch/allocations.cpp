#include "cli/watch/allocations.h"

#include <algorithm>

#include "agent/request.h"
#include "base/hostlist.h"
#include "base/log.h"
#include "base/timeouts/commands.h"
#include "base/timeouts/job.h"
#include "base/timeouts/rejoin.h"
#include "scheduler/kill_command.h"

namespace ferry::cli {

Allocations::Allocations(net::Loop& loop, const protocol::JobSpec& spec,
                         const net::Credentials& credentials, Returns& returns)
    : loop_(loop), spec_(spec), credentials_(credentials), returns_(returns), programs_(loop) {
  // The first allocation may be gone by the time of the first request.
  if (!spec.rejoin_config.automatic) return;
  if (const auto queue = scheduler::ask(scheduler::queue_with(spec.agents.allocation)))
    ends_at_ = queue->ends_at.value_or(never);
}

void Allocations::advance(std::vector<NodeId> wanted, std::vector<NodeId> to_replace) {
  const auto is_due = [](const auto& entry) { return Clock::now() >= entry.second.next_attempt; };
  if (!advancing_.expired() ||
      (wanted.empty() && to_replace.empty() && std::ranges::none_of(to_hand_back_, is_due)))
    return;
  const Guard guard = std::make_shared<bool>();
  advancing_ = guard;
  programs_.ask(
      scheduler::queue_with(spec_.agents.allocation), [=, this](const Result<Queue>& answer) {
        if (!answer)
          return log_warning("scheduler: cannot read the queue: {}", answer.error().message);
        const Queue& queue = *answer;
        ends_at_ = queue.ends_at.value_or(ends_at_);
        give_up_nodes(queue, guard);
        const auto ask_for = [&](NodeId node, bool takes_any) {
          returns_.postpone(node);
          if (!queue.names.contains(name_of_request(spec_, node))) request(node, takes_any, guard);
        };
        for (const NodeId node : wanted)
          queue.first.contains(spec_.nodes[node].name) ? returns_.restart(node)
                                                       : ask_for(node, false);
        for (const NodeId node : to_replace) ask_for(node, true);
      });
}

// The agents exit first. Slurm may end them only after it has given their nodes to other jobs, and
// until then an agent could take ranks again.
void Allocations::give_up_nodes(const Queue& queue, const Guard& guard) {
  const auto shrinking = std::make_shared<Shrinking>(Shrinking{queue.first, {}, guard});
  std::size_t left = queue.first.size();  // it may have nodes that this job does not use
  for (const auto& [node, hand_back] : std::map(to_hand_back_)) {
    const std::string& name = spec_.nodes[node].name;
    const bool is_in_first = queue.first.contains(name);
    if (is_in_first && queue.is_of_array) {
      say("{} stays in the allocation, since {}", name, scheduler::why_arrays_stay_whole);
      to_hand_back_.erase(node);
    } else if (is_in_first && (spec_.nodes[node].runs_batch_script ||
                               (left == 1 && (!hand_back.even_if_last ||
                                              scheduler::signals_at_end_of_allocation())))) {
      say("{} stays in the allocation, since {}", name,
          spec_.nodes[node].manages_steps       ? spec_.nodes[node].why_it_must_stay_on()
          : spec_.nodes[node].runs_batch_script ? "Slurm ends a job that loses its batch script"
          : hand_back.even_if_last ? "it is the last node there, and salloc has --kill-command"
                                   : "it is the last node there");
      to_hand_back_.erase(node);
    } else if (Clock::now() >= hand_back.next_attempt) {
      left -= is_in_first ? 1 : 0;
      to_hand_back_.at(node).next_attempt = Clock::now() + timeouts::slurm_drain_retry;
      dismiss(node, shrinking);
    }
  }
}

void Allocations::dismiss(NodeId node, const std::shared_ptr<Shrinking>& shrinking) {
  const auto hear = [this, node, shrinking](const Result<agent::Response>& answer) {
    const bool is_gone = answer ? std::holds_alternative<protocol::Accepted>(answer->reply)
                                : returns_.is_absent(node);
    if (is_gone && shrinking->kept.erase(spec_.nodes[node].name) > 0) {
      shrinking->given.push_back(node);
    } else if (is_gone) {
      note_handed_back({node});
    } else if (answer) {
      to_hand_back_.erase(node);  // it has been undrained
    }
    if (dismissals_.size() == 1 && !shrinking->given.empty())
      give_up_.examine(shrinking->given, std::bind_front(&Allocations::shrink, this, *shrinking));
    dismissals_.erase(node);
  };
  dismissals_[node] = agent::request(loop_, spec_.nodes[node].address, credentials_,
                                     protocol::Dismiss{}, timeouts::agent_dismissal, hear);
}

void Allocations::shrink(Shrinking shrinking, const GiveUp::Verdict& verdict) {
  std::map<NodeId, std::string> kept = verdict.kept;
  for (const NodeId node : verdict.free) {
    if (const Result<> recorded = record_departure(spec_, node); !recorded)
      kept[node] = recorded.error().message;
  }
  for (const auto& [node, why] : kept) {
    std::erase(shrinking.given, node);
    shrinking.kept.insert(spec_.nodes[node].name);
    note_failure(node, why);
  }
  if (shrinking.given.empty()) return;
  has_ended_first_ = shrinking.kept.empty();
  programs_.ask(scheduler::shrink(spec_.agents.allocation, shrinking.kept),
                [this, shrinking, turn = verdict.turn](const Result<>& outcome) {
                  if (outcome) return note_handed_back(shrinking.given);
                  for (const NodeId node : shrinking.given)
                    note_failure(node, outcome.error().message);
                });
}

void Allocations::note_failure(NodeId node, std::string_view why) {
  const auto found = to_hand_back_.find(node);
  if (found == to_hand_back_.end() || why.empty() || found->second.failure == why) return;
  found->second.failure = why;
  say("{} is empty, but cannot be handed back yet: {}", spec_.nodes[node].name, why);
}

void Allocations::note_handed_back(const std::vector<NodeId>& nodes) {
  Names names;
  for (const NodeId node : nodes) {
    to_hand_back_.erase(node);
    handed_back_.insert(node);
    names.push_back(spec_.nodes[node].name);
  }
  say("handed {} back to Slurm", compress_hostlist(names));
}

void Allocations::request(NodeId node, bool takes_any, const Guard& guard) {
  if (Clock::now() + timeouts::second_allocation_warning >= ends_at_) return;
  requested_.insert(name_of_request(spec_, node));
  const std::string& name = spec_.nodes[node].name;
  const std::string wish = takes_any ? "a node in place of " + name : name + " again";
  const auto terms =
      request_for(spec_, node, takes_any ? std::nullopt : std::optional(name), ends_at_);
  programs_.ask(scheduler::submit(terms), [this, wish, guard](const Result<std::string>& output) {
    const std::string failure = output ? "" : output.error().message;
    const bool is_news = std::exchange(last_failure_, failure) != failure;
    if (output) return say("asked Slurm for {}, as job {}", wish, *output);
    if (is_news) say("cannot ask Slurm for {}: {}; see --rejoin-options", wish, failure);
  });
}

void Allocations::cancel_requests(bool signalled) const {
  if (requested_.empty()) return;
  using scheduler::Fate;
  const Result<Fate> fate = scheduler::ask(scheduler::fate_of(spec_.agents.allocation));
  const bool is_cancelled =
      !has_ended_first_ && (fate == Fate::was_cancelled || (signalled && fate == Fate::is_ending));
  if (const Result<> outcome = scheduler::cancel_by_name(requested_, is_cancelled); !outcome)
    log_warning("scheduler: cannot cancel the requests for nodes: {}", outcome.error().message);
}

}  // namespace ferry::cli
