#include "rank/provider/completion_queue.h"

#include <algorithm>
#include <cstring>

#include "rank/provider/info.h"
#include "rank/provider/object.h"
#include "rank/provider/synchronous_send.h"

namespace ferry::rank::provider {
namespace {

std::size_t entry_bytes_of(fi_cq_format format) {
  switch (format) {
    case FI_CQ_FORMAT_MSG:
      return sizeof(fi_cq_msg_entry);
    case FI_CQ_FORMAT_DATA:
      return sizeof(fi_cq_data_entry);
    case FI_CQ_FORMAT_TAGGED:
      return sizeof(fi_cq_tagged_entry);
    default:
      return sizeof(fi_cq_entry);
  }
}

std::uint64_t kind_of(const Label& label) {
  return (label.tag & untagged_bit) != 0 ? FI_MSG : FI_TAGGED;
}

}  // namespace

fi_cq_err_entry receive_entry(void* context, const Label& label, std::size_t bytes) {
  return {.op_context = context,
          .flags = FI_RECV | FI_REMOTE_CQ_DATA | kind_of(label),
          .len = bytes,
          .data = label.data,
          .tag = label.tag & ~untagged_bit};
}

int CompletionQueue::open(fid_domain* /*domain*/, fi_cq_attr* attributes, fid_cq** cq,
                          void* context) noexcept {
  static fi_ops_cq operations = [] {
    auto table = unsupported_operations<fi_ops_cq>();
    table.read = [](fid_cq* self, void* entries, std::size_t count) noexcept {
      return static_cast<CompletionQueue*>(self)->read(entries, count);
    };
    table.readerr = [](fid_cq* self, fi_cq_err_entry* entry, std::uint64_t) noexcept {
      return static_cast<CompletionQueue*>(self)->read_error(*entry);
    };
    table.strerror = [](fid_cq*, int, const void*, char*, std::size_t) noexcept { return ""; };
    return table;
  }();
  auto* queue = create<CompletionQueue>(FI_CLASS_CQ, context);
  queue->ops = &operations;
  queue->entry_bytes_ = entry_bytes_of(attributes->format);
  *cq = queue;
  return 0;
}

void CompletionQueue::push(const fi_cq_err_entry& entry) {
  const std::scoped_lock lock(mutex_);
  backlog_.push_back(entry);
  backlog_size_ = backlog_.size();
}

bool CompletionQueue::poll_into_backlog() {
  std::array<Completion, batch_entries> batch;
  const std::span found(batch.data(), endpoint_.poll(Lane::tagged, batch));
  for (const Completion& completion : found) {
    if (is_for_reader(completion)) push(entry_for(completion));
  }
  return !found.empty();
}

void CompletionQueue::put_first(const void* context) {
  std::size_t searched = 0;
  do {
    const std::scoped_lock lock(mutex_);
    const auto rest = backlog_.begin() + static_cast<long>(std::min(searched, backlog_.size()));
    const auto own = std::ranges::find(rest, backlog_.end(), context, &fi_cq_err_entry::op_context);
    if (own != backlog_.end()) return (void)std::rotate(backlog_.begin(), own, own + 1);
    searched = backlog_.size();
  } while (poll_into_backlog());
}

ssize_t CompletionQueue::read(void* entries, std::size_t count) {
  if (has_backlog()) {
    // A caller that sends before each read would otherwise never see a message.
    if (++backlog_reads_ % backlog_reads_per_poll == 0) poll_into_backlog();
    return read_backlog(entries, count);
  }
  // Initialising a new array would be half the cost of an empty poll.
  thread_local std::array<Completion, batch_entries> batch;
  const std::span room(batch.data(), std::min(count, batch.size()));
  ssize_t stored = 0;
  for (const Completion& completion : room.first(endpoint_.poll(Lane::tagged, room))) {
    if (!is_for_reader(completion)) continue;
    const fi_cq_err_entry entry = entry_for(completion);
    if (entry.err != 0 || has_backlog()) {
      push(entry);
    } else {
      store(entry, entries, stored++);
    }
  }
  if (stored > 0) return stored;
  return has_backlog() ? read_backlog(entries, count) : -FI_EAGAIN;
}

ssize_t CompletionQueue::read_backlog(void* entries, std::size_t count) {
  const std::scoped_lock lock(mutex_);
  std::size_t stored = 0;
  while (stored < count && !backlog_.empty() && backlog_.front().err == 0) {
    store(backlog_.front(), entries, stored++);
    backlog_.pop_front();
  }
  backlog_size_ = backlog_.size();
  if (stored > 0) return static_cast<ssize_t>(stored);
  return backlog_.empty() ? -FI_EAGAIN : -FI_EAVAIL;
}

ssize_t CompletionQueue::read_error(fi_cq_err_entry& entry) {
  const std::scoped_lock lock(mutex_);
  if (backlog_.empty() || backlog_.front().err == 0) return -FI_EAGAIN;
  // The later fields differ between versions of libfabric.
  std::memcpy(&entry, &backlog_.front(), offsetof(fi_cq_err_entry, err_data));
  backlog_.pop_front();
  backlog_size_ = backlog_.size();
  return 1;
}

// Handles the completions that are not for the reader. A null context marks a send that asked for
// no completion.
bool CompletionQueue::is_for_reader(const Completion& completion) {
  if (SynchronousSend::is_withdrawal(completion)) return false;
  if (const auto send = SynchronousSend::ended_by(completion)) [[unlikely]] {
    if (send->send_context != nullptr) push(entry_for({.context = send->send_context}));
    push(receive_entry(send->acknowledgement_context, send->acknowledgement, 0));
    return false;
  }
  if (completion.context != &remote_memory_) return completion.context != nullptr;
  remote_memory_.serve(completion);
  return false;
}

fi_cq_err_entry CompletionQueue::entry_for(const Completion& completion) {
  if (completion.kind == Completion::Kind::sent) {
    return {.op_context = completion.context, .flags = FI_SEND | kind_of(completion.label)};
  }
  const std::size_t bytes = std::min(completion.message_bytes, completion.buffer.size());
  fi_cq_err_entry entry = receive_entry(completion.context, completion.label, bytes);
  entry.buf = completion.buffer.data();
  entry.olen = completion.message_bytes - bytes;
  if (RemoteMemory::is_answer(completion.label)) {
    entry.flags = FI_RMA | FI_READ;
    ++RemoteMemory::answers_received;
  }
  if (entry.olen > 0) entry.err = FI_ETRUNC;
  if (completion.kind == Completion::Kind::cancelled) entry.err = FI_ECANCELED;
  if (completion.context == &multi_receive_) multi_receive_.complete(entry);
  return entry;
}

void CompletionQueue::store(const fi_cq_err_entry& entry, void* entries, std::size_t index) const {
  std::memcpy(static_cast<std::byte*>(entries) + index * entry_bytes_, &entry, entry_bytes_);
}

}  // namespace ferry::rank::provider
