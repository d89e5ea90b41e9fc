// The newest report that a member has of each agent, and whether a child reports that agent as in
// touch ("vouches" for it). Each incarnation of an agent has its own row, so a restart erases
// nothing. An agent that is known to be replaced is never in touch.
#pragma once

#include <map>

#include "base/time.h"
#include "protocol/tree/replaced_agents.h"

namespace ferry::protocol::tree {

// A party that has not heard the result of the vote does not count as the rank's host: the job may
// be running without that party.
bool surely_hosts(const NodeReport& report);

class NodeTable {
 public:
  struct Row {
    Record record;            // its version never falls; in_touch exactly if there is a voucher
    std::uint64_t stamp = 0;  // the sequence number of its last change
    std::vector<NodeId> vouchers;  // the children, or this member, that report it as in touch
    Instant lost_at;               // when in_touch last changed, the root lost it, or it was added
    bool in_touch_with_root = false;  // the root's last copy of its table had it in touch
    bool was_in_touch = false;        // it has had a voucher
    NodeSummary summary;              // of record.report
  };

  // Takes changes from a child, or from the member itself. Returns whether in_touch changed in any
  // row.
  bool take(NodeId voucher, const Changes& changes, Instant now);
  bool withdraw(NodeId voucher, Instant now);

  // Takes the parent's part of each reply, which is empty unless this member is a replica.
  void take_history(NodeId parent, const Changes& history, Instant now);

  // The last time at which this member, or the root whose table it copied, knew the row to be true.
  std::optional<Instant> last_known(const Row& row) const {
    if (row.in_touch_with_root) return copied_at_;
    return row.was_in_touch ? std::optional(row.lost_at) : std::nullopt;
  }

  // Whether the node may have told the root of changes that have not reached this member's copy.
  bool may_be_outdated(const Row& row) const {
    return row.in_touch_with_root && replica_of_ != row.record.report.node;
  }

  void note_replaced(Identity agent, Instant now);
  void note_generation(NodeId node, Generation generation, Instant now);
  const ReplacedAgents& replaced() const { return replaced_; }
  std::vector<Identity> take_newly_replaced() { return replaced_.take_news(); }

  // The agents of a node that a new one would replace.
  std::vector<Incarnation> incarnations_of(NodeId node) const;

  // Drops the rows of earlier incarnations that have no ranks and were lost before `limit`.
  void prune(Instant limit);

  std::uint64_t sequence() const { return sequence_; }
  Changes changes_after(std::uint64_t sequence) const;

  const std::map<Identity, Row>& rows() const { return rows_; }
  const Row* find(Identity identity) const;
  const Row* latest_incarnation(NodeId node) const;
  bool in_touch(NodeId node) const;
  bool is_open(NodeId node) const;  // and in touch
  std::optional<NodeId> lowest_open() const;
  bool vouches_for(NodeId voucher, NodeId node) const;
  std::vector<NodeView> views(NodeId node_count) const;  // incarnation 0 if it has never reported

  // Whether any node in touch certainly runs a rank. A rank that is arriving or in a vote does not
  // count.
  bool hosts_ranks() const;

 private:
  Row& learn(const Record& record, Instant now);
  void note_successor_of_first_agent(NodeId node, Instant now);
  bool vouch(Row& row, NodeId voucher, bool in_touch, Instant now);

  std::map<Identity, Row> rows_;
  ReplacedAgents replaced_;           // their rows have no voucher
  Instant copied_at_;                 // when the root last sent the changes of its table
  std::optional<NodeId> replica_of_;  // the parent, if its last reply had such changes
  std::uint64_t sequence_ = 0;        // rises with each change; no row has a higher stamp
};

}  // namespace ferry::protocol::tree
