#include "agent/moves/gates.h"

#include "agent/part_variables.h"
#include "base/log.h"
#include "base/timeouts/image.h"
#include "image/gate/sharing.h"
#include "image/rank_gate.h"
#include "link/fabric/device.h"

namespace ferry::agent {

Gates::Helper& Gates::helper_of(Rank rank) {
  return helpers_.try_emplace(rank, context_.loop).first->second;
}

void Gates::run(Rank rank, std::function<Result<>()> work, const Done& done) {
  Helper& helper = helper_of(rank);
  ++helper.tasks;
  helper.worker.run(std::move(work), [this, rank, &helper, done](const Result<>& outcome) {
    if (--helper.tasks == 0) helper.timer.after(0s, [this, rank] { drop_if_idle(rank); });
    done(outcome);
  });
}

void Gates::drop_if_idle(Rank rank) {
  if (helper_of(rank).tasks == 0) helpers_.erase(rank);
}

void Gates::close(const std::vector<Rank>& group, const Bytes& disks,
                  const DeclaredDirectories& declared, bool may_be_slow, const Done& done) {
  const Done finish = [this, group, done](const Result<>& outcome) {
    for (const Rank rank : outcome ? std::vector<Rank>() : group) open(rank);
    done(outcome);
  };
  // The gate would hold a provider's calls while the library's lock is taken, and such a rank can
  // move neither on nor back.
  const bool uses_fabric = std::ranges::any_of(context_.spec.parts, [&](const auto& part) {
    return link::fabric::uses_fabric(context_.spec.link, variables_of(part));
  });
  const auto remaining = std::make_shared<std::size_t>(group.size());
  const auto first_failure = std::make_shared<Result<>>();
  for (const Rank rank : group) {
    helper_of(rank).is_opening = false;
    const auto work = [=, process = ranks_.process(rank)]() -> Result<> {
      if (!process) return fail("rank {} has ended", rank);
      if (uses_fabric)
        return fail("the job's links use libfabric, whose calls the gate would hold");
      const auto places =
          FERRY_TRY(image::find_gate_places(disks, declared, process->store().get()));
      return image::close_gate(*process, places, may_be_slow);
    };
    run(rank, work, [=, this](const Result<>& closed) {
      if (*first_failure) *first_failure = closed;
      if (--*remaining > 0) return;
      *first_failure ? check_group(group, may_be_slow, finish) : finish(*first_failure);
    });
  }
}

void Gates::check_group(const std::vector<Rank>& group, bool may_be_slow, const Done& done) {
  std::vector<std::shared_ptr<image::Process>> processes;
  std::vector<image::GatedRank> members;
  std::optional<image::GatePlaces> places;
  for (const Rank rank : group) {
    const auto process = ranks_.process(rank);
    if (process) places = image::gate_of(*process).places();
    if (!process || !places) return done(fail("rank {} has ended, or its gate has opened", rank));
    members.push_back({rank, process->keeper_pid()});
    processes.push_back(process);
  }
  const auto check = [=, places = *places]() -> Result<> {
    FERRY_TRY(image::check_partable(members, places));
    if (may_be_slow) return {};
    std::vector<const image::Gate*> gates(processes.size());
    std::ranges::transform(processes, gates.begin(),
                           [](const auto& process) { return &image::gate_of(*process); });
    return image::check_gates_keep_up(gates);
  };
  run(group.front(), check, done);
}

void Gates::open(Rank rank) {
  const auto process = ranks_.process(rank);
  if (!process || (!is_closed(rank) && !helpers_.contains(rank))) return;
  helper_of(rank).is_opening = true;
  run(
      rank, [process] { return image::open_gate(*process); },
      [this, rank](const Result<>& opened) {
        if (opened || !is_closed(rank)) return;
        log_warning("rank {} is still traced: {}", rank, opened.error().message);
        helper_of(rank).timer.after(timeouts::gate_opening_retry, [this, rank] {
          if (helper_of(rank).is_opening) open(rank);
          drop_if_idle(rank);
        });
      });
}

void Gates::ease(Rank rank) {
  if (!is_closed(rank)) return;
  run(
      rank, [process = ranks_.process(rank)] { return image::ease_gate(*process); },
      [rank](const Result<>& eased) {
        if (!eased) log_warning("rank {} may stay held: {}", rank, eased.error().message);
      });
}

bool Gates::is_closed(Rank rank) const {
  const auto process = ranks_.process(rank);
  return process && image::gate_of(*process).is_closed();
}

bool Gates::is_holding(Rank rank) const {
  const auto process = ranks_.process(rank);
  return process && image::gate_of(*process).is_holding();
}

void Gates::await_hold(Rank rank, const net::Task& held) {
  const auto process = ranks_.process(rank);
  if (!process) return;
  image::gate_of(*process).await_hold([&loop = context_.loop, alive = lifetime_.watch(), held] {
    loop.post([alive, held] {
      if (!alive.has_ended()) held();
    });
  });
}

}  // namespace ferry::agent
