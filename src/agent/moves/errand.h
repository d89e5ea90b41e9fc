// One order to take ranks off this node, from its first survey to its last attempt.
//
// It lives in the agent, so it outlasts the command that gave it. It places the ranks, starts their
// moves, lets them freeze together, and tries elsewhere when one fails.
#pragma once

#include <list>
#include <set>

#include "agent/moves/client.h"
#include "agent/moves/handover.h"
#include "agent/moves/outgoing.h"

namespace ferry::agent {

class Errand {
 public:
  using OnEnd = std::function<void(const std::string& failure)>;

  // With no `ranks` it takes all that are here; with a `handover` it then sees that through too.
  Errand(Site& site, std::optional<std::vector<Rank>> ranks, Handover* handover, move::Terms terms);

  void add_client(std::shared_ptr<Client> client);
  void add_listener(OnEnd on_end) { listeners_.push_back(std::move(on_end)); }
  void amend(const move::Terms& terms);  // what they leave open stays as it was
  void call_off(const std::string& reason);

  // With a survey that is at hand. Otherwise advance() asks for one.
  void start_moves(const move::Survey& survey);

  // Does whatever has become possible. True once it is over, and its clients have been told.
  bool advance();

  bool is_drain() const { return handover_ != nullptr; }
  bool called_off() const { return !called_off_.empty(); }
  std::uint64_t bytes_per_second() const { return terms_.bytes_per_second; }

 private:
  static constexpr Duration tick_interval = 200ms;

  // What has been tried for one rank.
  struct Record {
    std::set<NodeId> shunned;
    std::uint32_t attempts = 0;
    std::uint32_t aborts = 0;
    std::uint32_t postponements = 0;
    std::uint32_t surveys_without_room = 0;
    Instant next_attempt;
    std::string last_reason;
    std::optional<move::Outcome> postponed;  // the last attempt, if it is not in outcomes_
    bool forks = false;                      // the last attempt found a child process
    std::optional<Instant> closed_at;        // when it arrived, or was given up
  };

  void collect_outcomes();
  void note(move::Outcome outcome);
  void publish(move::Outcome outcome);
  bool plan_another_attempt(const move::Outcome& outcome);
  void refuse(Rank rank, std::string reason);
  std::vector<Rank> wanted() const;
  std::vector<Rank> remaining() const;
  std::vector<Rank> startable() const;
  void ask_for_survey();
  void start_move(Rank rank, NodeId destination, std::span<const protocol::NodeView> nodes);
  std::optional<NodeId> named_but_untried(Rank rank) const;
  void lack_room(Rank rank, bool has_slot);
  void oversee_precopies();
  void close_fork_gates();
  void freeze_together();
  std::string find_obstacle();
  bool may_be_exiting(Rank rank) const;
  std::string find_failure() const;
  void report_progress();
  void complete();
  void tell_listeners(std::string failure);

  Site& site_;
  std::optional<std::vector<Rank>> ranks_;
  Handover* handover_;
  move::Terms terms_;
  std::vector<std::shared_ptr<Client>> clients_;
  std::vector<OnEnd> listeners_;
  std::map<Rank, Record> records_;
  std::list<Outgoing> moves_;
  std::vector<move::Outcome> outcomes_;
  std::uint32_t uncharged_messages_ = 0;  // of surveys and the like; the next outcome counts them
  std::shared_ptr<Errand*> surveying_;
  std::string obstacle_;
  std::string called_off_;
  Instant due_ = never;
  net::Timer deadline_;
  net::Timer tick_;
};

}  // namespace ferry::agent
