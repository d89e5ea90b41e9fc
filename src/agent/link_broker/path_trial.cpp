#include "agent/link_broker/path_trial.h"

#include "agent/request.h"
#include "base/timeouts/network.h"

namespace ferry::agent {
namespace {

constexpr std::size_t padding_bytes = 16 * kibibyte;  // more than a jumbo frame

class Judgement {
 public:
  Judgement(const Context& context, NodeId node, const std::string& ip,
            std::function<void(PathVerdict)> done)
      : context_(context), node_(node), ip_(ip), done_(std::move(done)) {
    first_ = try_path(context, node, ip, [this](bool carries) {
      if (carries) return finish(PathVerdict::carries);
      ip_.empty() ? finish(PathVerdict::nothing_carries) : try_listed_address();
    });
  }

 private:
  void try_listed_address() {
    listed_ = try_path(context_, node_, "", [this](bool carries) {
      carries ? try_again() : finish(PathVerdict::nothing_carries);
    });
  }

  void try_again() {
    second_ = try_path(context_, node_, ip_, [this](bool carries) {
      finish(carries ? PathVerdict::carries : PathVerdict::has_failed);
    });
  }

  void finish(PathVerdict verdict) { std::exchange(done_, nullptr)(verdict); }

  const Context& context_;
  NodeId node_;
  std::string ip_;
  std::function<void(PathVerdict)> done_;
  net::Pending first_;
  net::Pending listed_;
  net::Pending second_;
};

}  // namespace

// A path of last resort is good enough if small packets pass, because links then come to use those.
net::Pending try_path(const Context& context, NodeId node, const std::string& ip,
                      std::function<void(bool)> done) {
  const auto judge = [ip, done = std::move(done)](const Result<Response>& response) {
    const auto* tried = response ? std::get_if<protocol::PathTried>(&response->reply) : nullptr;
    done(tried != nullptr &&
         (ip.empty() || tried->ends == net::ends_at_caller(response->connection->socket())));
  };
  const bool is_last_resort = ip.empty() || context.on_tunnel;
  return request(context.loop, {context.spec.nodes[node].address, ip}, context.credentials,
                 protocol::TryPath{Bytes(padding_bytes)},
                 is_last_resort ? timeouts::last_path_trial : timeouts::path_question, judge,
                 is_last_resort ? net::Packets::small : net::Packets::usual);
}

net::Pending judge_path(const Context& context, NodeId node, const std::string& ip,
                        std::function<void(PathVerdict)> done) {
  return std::make_shared<Judgement>(context, node, ip, std::move(done));
}

}  // namespace ferry::agent
