#include "protocol/output/input.h"

#include <tuple>
#include <utility>

namespace ferry::protocol::output {
namespace {

auto order_of(const InputProgress& progress) {
  return std::tuple(progress.launcher, progress.received, progress.reading);
}

}  // namespace

bool may_read(const InputProgress& progress, Incarnation launcher, const InputClaim& claim) {
  if (launcher <= progress.launcher) return launcher == progress.launcher;
  if (!progress.source || claim.is_declared_rest) return true;
  const bool may_have_hole =
      progress.reading && !progress.source->origin && progress.source->identity != "/dev/null";
  return claim.source.identity == progress.source->identity && !may_have_hole;
}

std::optional<InputWanted> Inlet::request() const {
  if (ended || unread.size() >= capacity_bytes) return std::nullopt;
  return InputWanted{.progress = progress};
}

bool Inlet::take(const Input& input) {
  if (!request() || input.offset != progress.received) return false;
  const bool has_permission = input.launcher == progress.launcher && progress.reading;
  if (const auto* claim = std::get_if<InputClaim>(&input.content)) {
    if (has_permission || !may_read(progress, input.launcher, *claim)) return false;
    progress = {input.launcher, progress.received, true, claim->source};
    return true;
  }
  if (!has_permission) return false;
  const auto& bytes = std::get<Bytes>(input.content);
  progress.received += bytes.size();
  // A file needs permission only once.
  progress.reading = progress.source && progress.source->origin;
  unread.insert(unread.end(), bytes.begin(), bytes.end());
  ended = bytes.empty();
  return true;
}

void Feeder::take(InputWanted wanted) {
  if (order_of(wanted.progress) < order_of(progress_)) return;
  if (order_of(wanted.progress) > order_of(progress_)) content_.reset();
  progress_ = std::move(wanted.progress);
  asker_ = std::move(wanted.route);
}

std::optional<Input> Feeder::next_input() {
  if (!asker_ || !content_) return std::nullopt;
  return Input{*std::exchange(asker_, std::nullopt), launcher_, progress_.received, *content_};
}

}  // namespace ferry::protocol::output
