// Messages to any node of the job, by its number.
//
// Connections open on demand and close after 20 idle seconds, or 2 if there are many, so a process
// holds only those it uses. Delivery is best effort: when a connection breaks, messages may be lost
// or overtake each other, so the protocols must repeat their messages.
#pragma once

#include <map>
#include <set>

#include "net/connection.h"

namespace ferry::net {

class Mesh {
 public:
  static constexpr int callers_max = 128;  // further callers are disconnected until some go idle

  // `self` may be launcher_node. No node dials the launcher, so it can be reached only while it is
  // connected.
  Mesh(Loop& loop, Credentials credentials, NodeId self, std::vector<Address> addresses,
       Incarnation incarnation = 0);
  ~Mesh();

  // Never calls a handler before it returns. A message to this node itself arrives like any other.
  template <class Message>
  void send(NodeId to, Topic topic, const Message& message) {
    send_bytes(to, topic, encode(message));
  }

  // Each topic has one subscriber, which must live as long as the mesh is served.
  template <class Message>
  void subscribe(Topic topic, std::function<void(NodeId from, Message)> handle) {
    subscribers_[topic] = [handle](NodeId from, ByteView bytes) {
      if (auto message = decode<Message>(bytes)) handle(from, std::move(*message));
    };
  }

  // A hint, and no proof of death: a dial failed or a connection in use broke, so messages to that
  // node may have been lost.
  void on_trouble(std::function<void(NodeId, const Error&)> handle);

  // A connection that `caller` opened to this node's Listener.
  void adopt(NodeId caller, std::shared_ptr<Connection> connection, Incarnation incarnation = 0);

  // Closes the connection that this incarnation of the node has opened, if there is one.
  void disconnect(NodeId node, Incarnation incarnation);

  // Another machine has taken the node's place. What was on its way to the old one is dropped.
  void readdress(NodeId node, Address address);

  // When the last message from any other node came.
  Instant heard_at() const { return heard_at_; }

  const Address& address_of(NodeId node) const { return addresses_.at(node); }
  const Credentials& credentials() const { return credentials_; }
  bool connected_to(NodeId node) const;
  std::size_t queued_bytes(NodeId to) const;

 private:
  struct Peer;
  void send_bytes(NodeId to, Topic topic, Bytes message);
  void dial(NodeId node, Peer& peer);
  Peer& use(NodeId node);
  bool has_room_for(NodeId caller) const;
  void serve(NodeId node, Peer& peer, Connection& connection);
  void deliver(NodeId from, Topic topic, ByteView message);
  void drop(NodeId node, const Connection* connection, const Error& error);
  void report_trouble(NodeId node, const Error& error);
  void close_idle_connections();
  void thin_out_soon();

  Loop& loop_;
  Credentials credentials_;
  NodeId self_;
  Incarnation incarnation_;
  std::vector<Address> addresses_;
  std::map<NodeId, std::unique_ptr<Peer>> peers_;
  std::map<Topic, std::function<void(NodeId, ByteView)>> subscribers_;
  std::vector<std::function<void(NodeId, const Error&)>> trouble_handlers_;
  std::set<NodeId> troubled_;  // nodes whose connection has broken while in use
  Instant heard_at_ = Clock::now();
  Timer sweep_;
  Timer thinning_;
  bool thinning_due_ = false;
  std::shared_ptr<Mesh*> alive_ = std::make_shared<Mesh*>(this);
};

}  // namespace ferry::net
