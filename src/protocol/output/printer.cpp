#include "protocol/output/printer.h"

#include <fmt/core.h>

#include <utility>

namespace ferry::protocol::output {
namespace {

// A tiny chunk costs more than its bytes.
std::size_t cost_of(const Chunk& chunk) {
  return chunk.bytes.size() + sizeof chunk;
}

std::string& text_for(bool is_error, std::vector<Printer::Text>& texts) {
  if (texts.empty() || texts.back().is_error != is_error) texts.push_back({is_error});
  return texts.back().text;
}

}  // namespace

std::optional<Receipt> Printer::take(Chunk chunk) {
  Stream& stream = streams_[chunk.stream];
  stream.route = std::move(chunk.route);
  stream.written = std::max(stream.written, chunk.acknowledged);
  stream.received = std::max(stream.received, chunk.acknowledged);
  Receipt receipt{stream.route, chunk.stream, stream.written};

  const bool has_room = has_room_for(chunk.stream);
  if (chunk.offset + chunk.bytes.size() <= stream.received) return receipt;
  if (chunk.bytes.empty() && has_room) {
    receipt.resend_from = stream.received;
    return receipt;
  }
  if (chunk.offset > stream.received || !has_room) return std::nullopt;

  const auto repeated = static_cast<std::ptrdiff_t>(stream.received - chunk.offset);
  chunk.bytes.erase(chunk.bytes.begin(), chunk.bytes.begin() + repeated);
  chunk.offset = stream.received;
  stream.received += chunk.bytes.size();
  queued_bytes_ += cost_of(chunk);
  queue_.push_back(std::move(chunk));
  return std::nullopt;
}

// The line that all others wait for must get through.
bool Printer::has_room_for(StreamId id) const {
  const bool is_awaited = line_continues_ && open_line_ == id;
  return queued_bytes_ < queued_bytes_max + (is_awaited ? mebibyte : 0);
}

std::vector<Printer::Text> Printer::next_batch(Instant now) {
  std::vector<Text> texts;
  if (!batch_.empty()) return texts;
  const auto continues_line = [this](const Chunk& chunk) { return chunk.stream == open_line_; };
  const bool overdue = now - last_written_ >= long_line_patience;
  if (overdue && std::ranges::none_of(queue_, continues_line)) line_continues_ = false;

  for (std::size_t bytes = 0; bytes < chunk_bytes_max;) {
    const auto next =
        line_continues_ ? std::ranges::find_if(queue_, continues_line) : queue_.begin();
    if (next == queue_.end()) break;
    print(*next, texts);
    batch_[next->stream] = next->offset + next->bytes.size();
    bytes += next->bytes.size();
    queued_bytes_ -= cost_of(*next);
    queue_.erase(next);
  }
  return texts;
}

// Without tags, not one byte is added. With them, every line on the screen has the right one.
void Printer::print(const Chunk& chunk, std::vector<Text>& texts) {
  if (tag_lines_ && open_line_ && open_line_ != chunk.stream) {
    text_for(std::exchange(open_line_, std::nullopt)->is_error, texts) += '\n';
  }
  std::string& text = text_for(chunk.stream.is_error, texts);
  const std::string tag =
      fmt::format("[1,{}]<{}>:", chunk.stream.rank, chunk.stream.is_error ? "stderr" : "stdout");
  for (std::string_view rest = as_text(chunk.bytes); !rest.empty();) {
    const std::size_t newline = tag_lines_ ? rest.find('\n') : std::string_view::npos;
    const std::string_view line = rest.substr(0, std::min(newline, rest.size() - 1) + 1);
    if (tag_lines_ && !open_line_) text += tag;
    text += line;
    open_line_ = line.ends_with('\n') ? std::nullopt : std::optional(chunk.stream);
    rest.remove_prefix(line.size());
  }
  line_continues_ = chunk.line_continues && open_line_;
}

std::vector<Receipt> Printer::written(Instant now) {
  last_written_ = now;
  std::vector<Receipt> receipts;
  for (const auto& [id, offset] : std::exchange(batch_, {})) {
    Stream& stream = streams_[id];
    stream.written = std::max(stream.written, offset);
    receipts.push_back({stream.route, id, stream.written});
  }
  return receipts;
}

}  // namespace ferry::protocol::output
