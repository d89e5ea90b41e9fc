#include "agent/link_broker/path_survey.h"

#include "agent/link_broker/path_trial.h"
#include "agent/request.h"
#include "base/timeouts/network.h"

namespace ferry::agent {
namespace {

class PathTrials {
 public:
  PathTrials(const Context& context, NodeId node, OnPaths done)
      : context_(context), node_(node), done_(std::move(done)), no_trials_(context.loop) {}

  void survey(net::Interfaces own, net::Paths known) {
    ask_interfaces([=, this](const Result<Response>& response) {
      const auto* other = response ? std::get_if<net::Interfaces>(&response->reply) : nullptr;
      if (other == nullptr) return finish({});
      const auto near = net::parse_address(response->connection->local_endpoint());
      working_ =
          net::candidate_paths(own, *other, near ? near->host : "", context_.spec.interfaces);
      for (const net::Path& path : working_) {
        if (path.ip.empty()) continue;
        std::ranges::count(known, path.ip, &net::Path::ip) == 0 ? authenticate(path)
                                                                : reconnect(path);
      }
      finish_if_all_tried();
    });
  }

  void check(net::Paths known) {
    working_ = std::move(known);
    for (const net::Path& path : working_) {
      if (!path.ip.empty()) reconnect(path);
    }
    no_trials_.after(0s, [this] { finish_if_all_tried(); });
  }

 private:
  // The connect comes first, because a network that drops packets must be given up sooner than a
  // busy agent.
  void authenticate(const net::Path& path) {
    ++open_trials_;
    connect(path, timeouts::new_path_connect, [=, this](bool is_connected) {
      if (!is_connected) return conclude(path, false);
      steps_.push_back(
          try_path(context_, node_, path.ip, [=, this](bool carries) { conclude(path, carries); }));
    });
  }

  void reconnect(const net::Path& path) {
    ++open_trials_;
    connect(path, timeouts::known_path_connect, [=, this](bool is_connected) {
      if (is_connected) return conclude(path, true);
      connect({}, timeouts::new_path_connect,
              [=, this](bool is_node_up) { is_node_up ? conclude(path, false) : finish({}); });
    });
  }

  net::Target target_of(const net::Path& path) const {
    return {context_.spec.nodes[node_].address, path.ip};
  }

  void connect(const net::Path& path, Duration timeout, std::function<void(bool)> then) {
    steps_.push_back(
        net::connect_to(context_.loop, target_of(path), timeout,
                        [then](const Result<Fd>& socket) { then(socket.has_value()); }));
  }

  void ask_interfaces(std::function<void(Result<Response>)> then) {
    steps_.push_back(request(context_.loop, target_of({}), context_.credentials,
                             protocol::AskInterfaces{context_.self}, timeouts::path_question,
                             std::move(then)));
  }

  void conclude(const net::Path& path, bool works) {
    if (!works) std::erase(working_, path);
    --open_trials_;
    finish_if_all_tried();
  }

  void finish_if_all_tried() {
    if (open_trials_ == 0) finish(working_);
  }

  void finish(net::Paths working) {
    if (done_) std::exchange(done_, nullptr)(std::move(working));
  }

  const Context& context_;
  NodeId node_;
  OnPaths done_;
  net::Paths working_;  // includes those whose trials are open
  std::size_t open_trials_ = 0;
  std::vector<net::Pending> steps_;
  net::Timer no_trials_;
};

}  // namespace

net::Pending survey_paths(const Context& context, NodeId node, net::Interfaces own,
                          net::Paths known, OnPaths done) {
  auto trials = std::make_shared<PathTrials>(context, node, std::move(done));
  trials->survey(std::move(own), std::move(known));
  return trials;
}

net::Pending check_paths(const Context& context, NodeId node, net::Paths known, OnPaths done) {
  auto trials = std::make_shared<PathTrials>(context, node, std::move(done));
  trials->check(std::move(known));
  return trials;
}

}  // namespace ferry::agent
