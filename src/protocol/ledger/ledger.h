// One copy of the job's entries. Every member of the tree has one, so any node can be lost.
//
// Entries spread on the tree's heartbeats and their replies. Each of those carries the entries that
// the neighbour has not yet acknowledged, and so none while nothing changes. News may be lost, late
// or repeated.
#pragma once

#include <map>

#include "protocol/ledger/entries.h"

namespace ferry::protocol::ledger {

// A point in the changes of one member's copy.
struct Position {
  Incarnation member = 0;
  std::uint64_t sequence = 0;
};

struct News {
  Position sender;
  Position receiver;  // how far the sender has the receiver's changes
  Entries entries;
};

// What a member knows of the copy of one neighbour.
struct Neighbour {
  Position received;
  std::uint64_t acknowledged = 0;  // of this member's own changes
};

class Ledger {
 public:
  explicit Ledger(Incarnation member = 0) : position_{member} {}

  bool merge(const Entry& entry);  // true if it was news
  void merge(const Entries& entries);

  News tell(const Neighbour& neighbour) const;
  // The caller merges the entries.
  void note_positions(const News& news, Neighbour& neighbour) const;

  Entries entries(std::uint64_t after = 0) const;
  RollLead roll_lead() const { return find(RollLead{}); }
  RollStep roll_step(NodeId node) const { return find(RollStep{node}); }
  Generation machine_of(NodeId node) const { return find(Replacement{node}).machine.generation(); }
  bool has_rolled(NodeId node, RollId roll) const;  // a machine's turn is not its successor's
  Hold hold(NodeId node, Holder holder) const { return find(Hold{node, {holder}}); }
  bool is_held(NodeId node, Holder holder) const;  // a machine's holds do not bind its successor
  Entries entries_about(NodeId node) const;        // all that its agent's Holds need

 private:
  using Subject = std::tuple<std::size_t, NodeId, Holder>;  // the first is the kind of entry
  struct Row {
    Entry entry;
    std::uint64_t stamp = 0;  // the sequence number of its last change
  };

  static Subject subject_of(const Entry& entry);

  template <class Kind>
  Kind find(const Kind& blank) const {
    const auto row = rows_.find(subject_of(blank));
    return row != rows_.end() ? std::get<Kind>(row->second.entry) : blank;
  }

  std::map<Subject, Row> rows_;  // a few for each node at most
  Position position_;            // no row has a higher stamp
};

}  // namespace ferry::protocol::ledger
