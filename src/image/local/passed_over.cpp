#include "image/local/passed_over.h"

namespace ferry::image::local {
namespace {

template <class Batch>
Result<> receive_batches(Stream& stream, std::vector<Batch>& batches) {
  for (Batch batch; !(batch = FERRY_TRY(receive_message<Batch>(stream))).empty();)
    batches.push_back(batch);
  return {};
}

template <class Batch>
Result<> send_batches(Stream& stream, const std::vector<Batch>& batches, bool is_first_pass) {
  if (is_first_pass) {
    for (const Batch& batch : batches) FERRY_TRY(send_message(stream, batch));
  }
  return send_message(stream, Batch());
}

}  // namespace

Result<> PassedOverRoot::receive(Stream& stream, const RootPlan& plan, bool is_first_pass) {
  if (!plan.is_unused)
    return fail_transient("it has begun to use {}, which the destination cannot write", plan.path);
  plan_ = plan;
  Bytes buffer;
  for (int files = is_first_pass && plan.generation > 1 ? 2 : 0; files > 0;) {
    const ByteView block = FERRY_TRY(receive_block(stream, buffer));
    states_.emplace_back(block.begin(), block.end());
    files -= block.empty() ? 1 : 0;
  }
  FERRY_TRY(receive_batches(stream, steps_));
  return receive_batches(stream, ledger_);
}

Result<> PassedOverRoot::send(Stream& stream, bool is_first_pass) const {
  if (is_first_pass) {
    for (const Bytes& block : states_) FERRY_TRY(send_block(stream, block));
  }
  FERRY_TRY(send_batches(stream, steps_, is_first_pass));
  return send_batches(stream, ledger_, is_first_pass);
}

}  // namespace ferry::image::local
