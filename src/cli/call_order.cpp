#include "cli/call_order.h"

#include <algorithm>
#include <bit>

namespace ferry::cli {
namespace {

constexpr std::size_t nodes_in_order = 4;

// These are the likeliest to answer, and are all that a command from far away can count on.
constexpr std::size_t first_calls_kept = 24;

// Fewer may be paused, in a job that is sound.
constexpr std::ptrdiff_t slow_agents_min = 4;
constexpr std::size_t steps_per_slow_step = 5;

}  // namespace

// The strides begin at the end, where the spares are, and halve.
CallOrder::CallOrder(const std::vector<NodeId>& candidates) {
  const std::size_t first = std::min(nodes_in_order, candidates.size());
  waiting_.assign(candidates.begin(), candidates.begin() + static_cast<std::ptrdiff_t>(first));
  const std::size_t count = candidates.size() - first;
  if (count > 0) waiting_.push_back(candidates.back());
  for (std::size_t stride = std::bit_floor(count); stride > 0; stride /= 2) {
    for (std::size_t back = stride; back < count; back += 2 * stride)
      waiting_.push_back(candidates[candidates.size() - 1 - back]);
  }
}

CallOrder::Step CallOrder::take_step() {
  Step step;
  const bool is_slow = std::ranges::count(calls_, true, &Call::has_connected) >= slow_agents_min;
  if (++steps_ % steps_per_slow_step == 0 || !is_slow)
    wanted_ = std::clamp<std::size_t>(2 * wanted_, 1, calls_max);
  if (calls_.size() == calls_max) {
    std::erase_if(calls_, [&](const Call& call) {
      if (call.is_kept || step.dropped.size() == waiting_.size()) return false;
      step.dropped.push_back(call.node);
      return true;
    });
  }
  call_more(step);
  dropped_.insert(dropped_.end(), step.dropped.begin(), step.dropped.end());
  return step;
}

CallOrder::Step CallOrder::fill_up() {
  Step step;
  call_more(step);
  return step;
}

void CallOrder::call_more(Step& step) {
  while (calls_.size() < wanted_ && !(waiting_.empty() && dropped_.empty())) {
    const bool is_repeated = waiting_.empty();
    std::deque<NodeId>& queue = is_repeated ? dropped_ : waiting_;
    calls_.push_back({queue.front(), is_repeated || ++called_ <= first_calls_kept});
    step.called.push_back(queue.front());
    queue.pop_front();
  }
}

void CallOrder::on_connected(NodeId node) {
  const auto call = std::ranges::find(calls_, node, &Call::node);
  if (call != calls_.end()) call->is_kept = call->has_connected = true;
}

void CallOrder::on_ended(NodeId node) {
  std::erase_if(calls_, [node](const Call& call) { return call.node == node; });
}

}  // namespace ferry::cli
