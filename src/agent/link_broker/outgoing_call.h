// One attempt to make a link. It connects, writes the hello, and reads the answer, but no byte
// beyond the answer.
#pragma once

#include "agent/link_broker/hello.h"
#include "agent/link_broker/line.h"
#include "agent/link_broker/path_finder.h"

namespace ferry::agent {

class OutgoingCall {
 public:
  struct HelloSent {};  // another kind of Progress follows
  struct Closed {};     // the connection was closed without an answer
  struct Missed {};     // no connection, or an answer without the key
  using Progress =
      std::variant<HelloSent, Closed, Missed, protocol::Welcome, protocol::directory::Refusal>;
  using Report = std::function<void(const Progress&)>;  // may destroy this call

  OutgoingCall(net::Loop& loop, const net::Key& key, const Hello& hello, Report report)
      : loop_(loop), key_(key), hello_(hello), report_(std::move(report)), no_path_(loop) {}

  void dial(PathFinder& paths, NodeId node, const net::Address& listed);
  void await_answer(Line line);  // for a line whose other end has the hello already

  const LinkPath& path() const { return path_; }
  Line take_line();

 private:
  void connect(const net::Target& target);
  void read_answer();
  void report(const Progress& progress) const { Report{report_}(progress); }

  net::Loop& loop_;
  const net::Key& key_;
  Hello hello_;
  Report report_;
  net::Timer no_path_;
  LinkPath path_;
  net::Pending finding_;
  net::Pending connecting_;
  Line line_;
  std::optional<net::Watch> watch_;
  Bytes answer_;
};

}  // namespace ferry::agent
