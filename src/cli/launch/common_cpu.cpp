#include "cli/launch/common_cpu.h"

#include "base/timeouts/job.h"

namespace ferry::cli {
namespace {

constexpr int questions_at_once = 128;

}  // namespace

CommonCpu::CommonCpu(net::Loop& loop, protocol::JobSpec& spec, const net::Credentials& credentials,
                     std::function<void(Result<>)> done)
    : loop_(loop), spec_(spec), credentials_(credentials), done_(std::move(done)) {
  for (int i = 0; i < questions_at_once; ++i) ask_next();
}

void CommonCpu::ask_next() {
  const NodeId node = asked_.size();
  if (node == spec_.node_count()) return;
  asked_.push_back(agent::request(
      loop_, spec_.nodes[node].address, credentials_, protocol::AskCpu{}, timeouts::cpu_query,
      [this, node](const Result<agent::Response>& answer) { hear(node, answer); }));
}

void CommonCpu::hear(NodeId node, const Result<agent::Response>& answer) {
  const auto* cpu = answer ? std::get_if<protocol::Cpu>(&answer->reply) : nullptr;
  if (cpu == nullptr) {
    return done_(fail("cannot use node {}: {}", spec_.nodes[node].name,
                      answer ? "its agent does not tell its CPU" : answer.error().message));
  }
  shared_ = answers_++ == 0 ? cpu->features : image::common_features(shared_, cpu->features);
  if (answers_ < spec_.node_count()) return ask_next();
  for (protocol::Part& part : spec_.parts) image::limit_cpu_features(part.environment, shared_);
  done_({});
}

}  // namespace ferry::cli
