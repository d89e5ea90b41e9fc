// Ranks that a drain in waves puts on two nodes, from the choice of waves until they run on one
// node again, or may stay apart. Each of the two nodes runs one, and opens its own ranks' gates.
//
//   At the source:       closing -> whole -> parted -> turning_back -> recalling -> reporting ->
//   over
//                                               ^                         |
//                                               +---- turning_forward <---+
//   At the destination:  waiting -> over
//
// Behind a gate the ranks cannot stay apart. So the others follow in a plain copy, even if the
// order is called off. If they are refused, those that have left come back, and if that fails too,
// the two ways are tried in turn. The source takes part in every move of either way, and turns only
// when none is open, so the two halves never cross. Without a gate the ranks come back only if the
// drain fails, so that it moves all or none.
//
// The job's end leads from every state to `over`, and opens the gates, so that the ranks can save
// their state.
//
// Its driver calls advance() after every event, and performs take_actions() in order.
#pragma once

#include <map>
#include <set>
#include <utility>

#include "protocol/drain/recall.h"

namespace ferry::protocol::drain {

struct OpenGate {                 // for all the group's ranks on this node
  bool is_copy_needless = false;  // no rank has stayed at the destination, or exited there
  bool is_still_parted = false;   // so they open only as far as ranks need to save their state
};
struct SendRecall {  // repeated until on_recall_ended()
  NodeId to = 0;
  Recall recall;
};
struct StopJob {  // its parted ranks wait at their gates, and can move neither on nor back
  std::string reason;
};

class Parting {
 public:
  enum class State : std::uint8_t {
    closing,          // the gates
    whole,            // no rank has left yet
    parted,           // the ranks that are behind follow
    turning_back,     // their moves end, and no others start
    recalling,        // the ranks that are ahead come back
    turning_forward,  // their moves end, and no others are taken
    reporting,        // they are back and the gates are open, but the answer is missing
    waiting,          // at the destination, for the ranks that are behind
    over,
  };

  // What the node sees of the ranks.
  struct View {
    std::map<Rank, Epoch> running;
    std::set<Rank> exited;
    std::set<Rank> leaving;
    std::set<Rank> arriving;
    bool has_waves = false;      // that may yet take more ranks
    bool cannot_follow = false;  // the ranks that are behind have been refused
  };

  struct ReportHold {  // with GateHeld
    NodeId to = 0;
  };
  struct FollowAgain {};  // the earlier refusals no longer count
  struct CameBack {       // the way back is over, for these ranks and those that have not come
    std::vector<move::Outcome> outcomes;
  };
  struct Warn {
    std::string text;
  };
  using Action =
      std::variant<OpenGate, SendRecall, StopJob, ReportHold, FollowAgain, CameBack, Warn>;

  // `way_back` lacks its ranks.
  static Parting at_source(NodeId self, NodeId destination, std::set<Rank> group, Recall way_back);
  static Parting at_destination(NodeId self, NodeId source, std::set<Rank> group);

  void advance(const View& view, Instant now);
  void on_job_end();
  void on_held();  // a rank waits at its gate, on this node or the other

  // At the source.
  void on_gate_closed(bool has_worked);  // if it has not, the gates are open
  void on_left(Rank rank, Epoch epoch_there);
  void on_notice();       // this node will lose power
  void on_late_signal();  // the ranks are asked to save their state, since the copy is too slow
  void on_drain_failed();
  void on_recall_ended(NodeId from, const RecallEnded& answer);

  // At the destination.
  void on_exited_elsewhere(Rank rank) { group_.erase(rank); }

  std::vector<Action> take_actions() { return std::exchange(actions_, {}); }
  State state() const { return state_; }
  NodeId other_node() const { return other_; }
  const std::set<Rank>& group() const { return group_; }
  bool is_gated() const { return is_gated_; }
  bool is_held() const { return is_held_; }
  bool is_ahead(Rank rank) const { return ahead_.contains(rank); }
  bool must_follow() const { return is_gated_ && state_ == State::parted; }
  bool is_on_way_back() const { return state_ > State::parted && state_ < State::waiting; }
  bool awaits_return_of(Rank rank) const { return state_ == State::recalling && is_ahead(rank); }

 private:
  Parting(State state, NodeId self, NodeId other, std::set<Rank> group, Recall way_back);

  void advance_parted(const View& view);
  void advance_way_back(const View& view, Instant now);
  void advance_waiting(const View& view);
  void recall(Instant now);
  void end_way_back(const View& view);
  void open_gates(bool is_copy_needless);
  void end(bool is_copy_needless);
  bool has_ranks_behind(const View& view) const;
  bool has_any_ahead_in(const auto& ranks) const;
  Recall make_recall() const;

  State state_;
  NodeId self_;
  NodeId other_;
  std::set<Rank> group_;
  Recall way_back_;
  bool is_gated_;                           // until the gates open
  bool is_held_ = false;                    // only turns true
  bool has_signalled_ = false;              // only turns true
  std::map<Rank, Epoch> ahead_;             // the ranks that have left, with their epochs there
  Instant due_;                             // of the next recall, or of the missing answer
  std::optional<RecallEnded> last_answer_;  // after which no recall follows
  std::uint32_t failed_recalls_ = 0;
  std::uint32_t failed_recalls_while_held_ = 0;
  std::vector<Action> actions_;
};

}  // namespace ferry::protocol::drain
