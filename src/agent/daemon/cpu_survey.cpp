#include "agent/daemon/cpu_survey.h"

#include <utility>

#include "agent/daemon/offering.h"
#include "base/timeouts/job.h"

namespace ferry::agent {

CpuSurvey::CpuSurvey(net::Loop& loop, std::span<const protocol::NodeSpec> nodes, JobId job,
                     const net::Key& root_key, Done done)
    : done_(std::move(done)) {
  for (const protocol::NodeRange branch : branches_of({0, static_cast<NodeId>(nodes.size())})) {
    const protocol::NodeSpec& first = nodes[branch.first];
    const protocol::AskCpu question{{nodes.begin() + branch.first + 1, nodes.begin() + branch.end},
                                    root_key.permit_for(job)};
    questions_.push_back(
        request(loop, first.address, {job, root_key.for_job(job)}, question,
                timeouts::cpu_query + levels_below(branch) * timeouts::offer_margin_per_level,
                std::bind_front(&CpuSurvey::hear, this, first.name)));
  }
}

void CpuSurvey::hear(const std::string& node, const Result<Response>& answer) {
  if (!answer) return finish(fail("cannot use node {}: {}", node, answer.error().message));
  if (const auto* declined = std::get_if<protocol::Declined>(&answer->reply))
    return finish(fail("{}", declined->reason));
  const auto* cpu = std::get_if<protocol::Cpu>(&answer->reply);
  if (cpu == nullptr)
    return finish(fail("cannot use node {}: its agent does not tell its CPU", node));
  shared_ = answers_++ == 0 ? cpu->features : image::common_features(shared_, cpu->features);
  if (answers_ == questions_.size()) finish(shared_);
}

void CpuSurvey::finish(Result<image::CpuFeatures> outcome) {
  questions_.clear();
  std::exchange(done_, nullptr)(std::move(outcome));
}

}  // namespace ferry::agent
