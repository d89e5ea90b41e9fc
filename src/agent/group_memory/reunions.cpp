#include "agent/group_memory/reunions.h"

#include "base/timeouts/group_memory.h"
#include "protocol/group.h"

namespace ferry::agent {

void Reunions::watch_requests() {
  if (requests_.is_empty() || std::exchange(is_watching_, true)) return;
  next_check_.every(timeouts::reunion_check_interval, [this] { check(); });
}

void Reunions::check() {
  const std::vector<Separation> separations = requests_.find_separations();
  if (separations.empty()) last_failure_.clear();
  for (const Separation& separation : separations) reunite(separation);
  is_watching_ = !requests_.is_empty();
  if (!is_watching_) next_check_.cancel();
}

void Reunions::reunite(const Separation& separation) {
  constexpr int turns = 4;
  const protocol::JobSpec& spec = context_.spec;
  const Duration waited = Clock::now() - separation.since;
  if (moves_.has_orders() || moves_.is_busy()) return;
  if (!last_failure_.empty() && waited > spec.node_timeout + turns * timeouts::reunion_turn)
    return tree_.stop_job({protocol::exit_stopped_by_ferry, describe(separation)});
  const auto turn = waited / timeouts::reunion_turn % turns;
  // The lowest rank may be on a closed node, and have no part in this window. So in the last two
  // turns the members move to each other: first to the lower node, and then to the higher.
  if (turn >= 2) {
    return tree_.locate(separation.absent, [=, this](const Tree::RankPosition& found) {
      if (found.accounted && (found.location.node < context_.self) == (turn == 2))
        send_group(separation, found.location.node);
    });
  }
  const Rank lowest = spec.first_ranks_on(spec.first_nodes[separation.waiting]).front();
  const bool has_lowest = ranks_.find(lowest).has_value();
  if (has_lowest != (turn == 1)) return;
  tree_.locate(has_lowest ? separation.absent : lowest,
               [this, separation](const Tree::RankPosition& found) {
                 if (found.accounted) send_group(separation, found.location.node);
               });
}

std::vector<Rank> Reunions::group_here(Rank rank) const {
  std::vector<Rank> group;
  for (const protocol::RankReport& other : ranks_.reports()) {
    if (!other.exited && group_of(context_.spec, other.rank) == group_of(context_.spec, rank))
      group.push_back(other.rank);
  }
  return group;
}

// The whole job waits for the window, so a crowded node is the smaller harm.
void Reunions::send_group(const Separation& separation, NodeId destination) {
  const bool is_over =
      std::ranges::count(requests_.find_separations(), separation.id, &Separation::id) == 0;
  if (is_over || destination == context_.self || moves_.has_orders() || moves_.is_busy()) return;
  const auto note_failure = [this, separation](const std::string& failure) {
    if (std::exchange(last_failure_, failure).empty() && !failure.empty())
      tree_.record(Note{Note::Kind::parted, describe(separation), true});
  };
  moves_.move_unasked(group_here(separation.waiting),
                      {.only = {destination},
                       .cause = "its group has asked for a shared window",
                       .oversubscribe = true},
                      note_failure);
}

std::string Reunions::describe(const Separation& separation) const {
  return fmt::format(
      "ranks {} and {} wait in MPI_Win_allocate_shared until they run on one node again, and the "
      "move has failed: {}; bring them together with `ferry move`",
      separation.waiting, separation.absent, last_failure_);
}

}  // namespace ferry::agent
