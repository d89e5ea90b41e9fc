// The NodeTable by rank: where each rank runs, and since when no node has reported it.
#pragma once

#include "protocol/job_spec.h"
#include "protocol/tree/node_table.h"

namespace ferry::protocol::tree {

class RankTable {
 public:
  struct Entry {
    RankView view;
    std::optional<Incarnation> host;  // empty until the rank's current node has reported the rank
    Instant missing_since;            // valid while the rank is not accounted for
    std::optional<MoveReport> move;   // the rank's last known move, at its latest known phase
    Instant move_ended;               // when that move was last reported
    bool moving = false;              // a node reports a move of the rank now; implies `move`
    bool in_doubt = false;            // its host is in touch, but may have lost the rank in a vote
    bool claimed = false;             // a destination in touch may be about to run it
    std::uint32_t programs = 0;       // how often the rank has called MPI_Init
    std::uint8_t exit_status = 0;     // once view.exited
  };

  // Set `trust_indirect_reports` in a member that is not the root, but has a copy of the root's
  // table.
  RankTable(const JobSpec& spec, Instant now, bool trust_indirect_reports = false);

  void update(const NodeTable& table, Instant now);

  const std::vector<Entry>& entries() const { return entries_; }
  std::uint32_t accounted() const { return accounted_; }
  std::uint32_t exited() const { return exited_; }
  bool has_moves() const { return has_moves_; }
  bool has_freezes() const { return has_freezes_; }
  using DrainingNodes = std::map<NodeId, std::uint32_t>;  // with NodeReport::stalls_ready
  const DrainingNodes& draining_nodes() const { return draining_nodes_; }
  bool complete() const { return accounted_ == entries_.size(); }

  // One view for each node, and one for each rank.
  Overview overview(const NodeTable& table) const;

 private:
  bool present(const NodeTable::Row& row) const;
  void enter_ranks(const NodeTable::Row& row);
  void enter_handovers(const NodeTable::Row& row, Instant now);
  void enter_moves(const NodeTable::Row& row);
  void enter_doubts(const NodeTable& table, Instant now);

  std::uint32_t node_count_;
  bool trust_indirect_reports_;
  std::vector<Entry> entries_;    // indexed by rank; an epoch never falls, and `exited` stays set
  std::uint32_t accounted_ = 0;   // the entries with view.accounted
  std::uint32_t exited_ = 0;      // the entries with view.exited; at most accounted_
  bool has_moves_ = false;        // some entry is moving
  bool has_freezes_ = false;      // and has come to its flush
  DrainingNodes draining_nodes_;  // those in touch that have a drain under way
  std::uint64_t sequence_ = 0;    // that of the NodeTable at the last update()
};

}  // namespace ferry::protocol::tree
