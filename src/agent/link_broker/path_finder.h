// Knows which networks lead to the other nodes, for links and for the state of ranks. Control
// messages always take the address that the job lists, which is also the path of last resort.
//
// It looks only when a path is needed, so an idle agent sends nothing. A node with one interface
// never looks.
//
// A job on a tunnel has no last resort for its links: they take the tunnel or nothing.
#pragma once

#include "agent/link_broker/path_survey.h"
#include "protocol/history/event.h"
#include "protocol/report.h"

namespace ferry::agent {

struct LinkPath {
  std::string ip;              // empty for the listed address
  bool has_fallback = false;   // links may leave it for another
  bool is_translated = false;  // NAT or a forwarded port lies on it
};

class PathFinder {
 public:
  using Record = std::function<void(const protocol::history::Note&)>;
  PathFinder(const Context& context, Record record)
      : context_(context), record_(std::move(record)) {}

  // `use` gets one path or more, the fastest first. If they are known, that is within this call.
  using Use = std::function<void(const net::Paths&)>;
  [[nodiscard]] net::Pending find(NodeId node, Use use);

  // The first of those, or none if that would leave the job's tunnel.
  using UseForLink = std::function<void(const std::optional<LinkPath>&)>;
  [[nodiscard]] net::Pending find_for_link(NodeId node, UseForLink use);

  // Like find(), but waits until each path has just been seen to work.
  [[nodiscard]] net::Pending find_for_state(NodeId node, Use use);

  // Tries the path that links take, and leaves it if it has failed. `done` learns whether any path
  // has reached the node. A second call for that node cancels the first.
  void try_link_path(NodeId node, std::function<void(bool is_reached)> done);

  // What links and moves have found out about paths that still take connections.
  void leave_link_path(NodeId node);
  void on_relayed(NodeId node, const LinkPath& path);
  void keep_state_on_listed_address();  // towards every node, since a retry may choose another

  // As of the last check. Calling this keeps the checks going.
  bool still_works(NodeId node, const net::Path& path);

  // The answer to that node's survey. This node will soon need the way back.
  net::Interfaces tell_interfaces(NodeId asker);

  void forget(NodeId node);  // another machine has taken its place

  protocol::NetworkUse networks_in_use() const;

 private:
  struct Peer {
    net::Paths working;  // empty until the first survey has had an answer
    Instant survey_due;
    Instant check_due;
    net::Pending trials;                      // a survey or a check
    std::vector<std::weak_ptr<Use>> waiting;  // for the trials; empty if there are none
    net::Pending link_path_trial;
    bool is_translated = false;  // the listed address is
    std::size_t most_paths = 0;  // that have worked at once
    bool is_searching = false;   // the trials may find a lost network, so links wait for them
  };

  const net::Interfaces& own_interfaces();
  Peer& refresh(NodeId node, bool must_check);
  void survey(NodeId node, Peer& peer);
  net::Pending serve(Peer& peer, bool must_wait, Use use) const;
  void conclude(NodeId node, net::Paths working);
  void update(NodeId node, Peer& peer, net::Paths working);
  void avoid(NodeId node, const std::string& ip);
  net::Paths chosen(const Peer& peer) const;
  std::optional<LinkPath> link_path(NodeId node) const;
  bool keeps_to_listed_address() const {
    return context_.on_tunnel && context_.spec.interfaces.empty();
  }

  const Context& context_;
  Record record_;
  net::Interfaces own_;
  Instant own_expire_;
  Instant next_note_;
  Instant state_on_listed_until_;
  std::map<NodeId, Peer> peers_;
};

}  // namespace ferry::agent
