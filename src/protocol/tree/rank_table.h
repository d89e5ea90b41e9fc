// The NodeTable by rank: where each rank runs, and since when no node has reported it. An
// update touches only the ranks that changed rows name.
#pragma once

#include <set>

#include "protocol/job_spec.h"
#include "protocol/tree/node_table.h"

namespace ferry::protocol::tree {

class RankTable {
 public:
  struct Entry {
    RankView view;
    std::optional<Incarnation> host;   // empty until the rank's current node has reported the rank
    std::optional<Incarnation> taker;  // the agent that a handover names; only without `host`
    Instant missing_since;             // valid while the rank is not accounted for
    std::optional<MoveReport> move;    // the rank's last known move, at its latest known phase
    Instant move_ended;                // when that move was last reported
    bool moving = false;               // a node reports a move of the rank now; implies `move`
    bool in_doubt = false;             // its host is in touch, but may have lost the rank in a vote
    bool claimed = false;              // a destination in touch may be about to run it
    std::uint32_t programs = 0;        // how often the rank has called MPI_Init
    std::uint8_t exit_status = 0;      // once view.exited
    bool is_stale = false;  // only within update(): it is being entered anew, and is in no total
  };

  // All that decides whether a missing rank is lost. Most ranks of a node have the same.
  struct Absence {
    NodeId node = 0;
    std::optional<Incarnation> host;
    Instant since;
    bool in_doubt = false;
    bool claimed = false;
    std::optional<NodeId> destination;  // if the rank is moving
    std::optional<Incarnation> taker;
    auto operator<=>(const Absence&) const = default;
  };
  template <class Key>
  using Counts = std::map<Key, std::uint32_t>;  // of ranks; none is 0

  // Set `trust_indirect_reports` in a member that is not the root, but has a copy of the root's
  // table.
  RankTable(const JobSpec& spec, Instant now, bool trust_indirect_reports = false);

  void update(const NodeTable& table, Instant now);

  const std::vector<Entry>& entries() const { return entries_; }
  std::uint32_t accounted() const { return accounted_; }
  std::uint32_t exited() const { return exited_; }
  const Counts<Absence>& absences() const { return absences_; }
  bool has_moves() const { return moving_ > 0; }
  bool has_freezes() const { return frozen_ > 0; }
  // Whether some rank is in an MPI program that a rank which has exited never started.
  bool has_rank_waiting_for_exited() const;
  using DrainingNodes = std::map<NodeId, std::uint32_t>;  // with NodeReport::stalls_ready
  const DrainingNodes& draining_nodes() const { return draining_nodes_; }
  bool complete() const { return accounted_ == entries_.size(); }

  // One view for each node, and one for each rank.
  Overview overview(const NodeTable& table) const;

 private:
  using Rows = std::vector<const NodeTable::Row*>;

  bool present(const NodeTable::Row& row) const;
  std::vector<Rank> take_changes(const NodeTable& table);
  void index(Identity identity, std::vector<Rank> ranks);
  Rows find_rows_naming(const std::vector<Rank>& ranks, const NodeTable& table);
  void reset(Entry& entry, Instant now);
  bool is_stale(Rank rank) const { return rank < entries_.size() && entries_[rank].is_stale; }
  void enter_ranks(const NodeTable::Row& row);
  void enter_handovers(const NodeTable::Row& row, Instant now);
  void enter_moves(const NodeTable::Row& row);
  void enter_doubt(Rank rank, const NodeTable& table, Instant now);
  void add_to_totals(const Entry& entry, int change);

  std::uint32_t node_count_;
  bool trust_indirect_reports_;
  std::vector<Entry> entries_;   // indexed by rank; an epoch never falls, and `exited` stays set
  std::uint32_t accounted_ = 0;  // the entries with view.accounted
  std::uint32_t exited_ = 0;     // the entries with view.exited; at most accounted_
  std::uint32_t moving_ = 0;     // the entries that are moving
  std::uint32_t frozen_ = 0;     // those of them that have come to their flush
  Counts<Absence> absences_;     // the entries without view.accounted
  Counts<std::uint32_t> programs_of_exited_;        // by Entry::programs
  Counts<std::uint32_t> programs_of_initialized_;   // likewise
  std::map<Identity, std::vector<Rank>> named_by_;  // what each row named when it was last entered
  std::vector<std::vector<Identity>> naming_;       // the same, by rank
  DrainingNodes draining_nodes_;                    // those in touch that have a drain under way
  std::uint64_t sequence_ = 0;                      // that of the NodeTable at the last update()
};

}  // namespace ferry::protocol::tree
