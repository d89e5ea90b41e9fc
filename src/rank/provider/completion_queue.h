// Completions in libfabric's form. Most go straight from the endpoint to the reader; errors, and
// the answers that the provider gives by itself, wait here.
#pragma once

#include <rdma/fi_domain.h>

#include <atomic>
#include <deque>
#include <mutex>

#include "rank/endpoint.h"
#include "rank/provider/multi_receive.h"
#include "rank/provider/remote_memory.h"

namespace ferry::rank::provider {

// Every kind of entry is a prefix of this one.
fi_cq_err_entry receive_entry(void* context, const Label& label, std::size_t bytes);

class CompletionQueue : public fid_cq {
 public:
  using Handle = fid_cq;
  static int open(fid_domain* domain, fi_cq_attr* attributes, fid_cq** cq, void* context) noexcept;

  void push(const fi_cq_err_entry& entry);
  // A program that frees its requests may never read by itself.
  bool is_full() const { return backlog_size_ >= backlog_entries_max; }

  // Makes progress for a caller that may never find the queue empty, and so never poll.
  // False if there was no completion.
  bool poll_into_backlog();

  // If that operation has ended, the next read returns its completion. After a cancellation MPICH
  // reads once, and then frees the request.
  void put_first(const void* context);

  MultiReceive& multi_receive() { return multi_receive_; }

 private:
  static constexpr std::size_t batch_entries = 16;
  static constexpr std::size_t backlog_entries_max = 1024;
  static constexpr unsigned backlog_reads_per_poll = 64;

  bool has_backlog() const { return backlog_size_ > 0; }
  ssize_t read(void* entries, std::size_t count);
  ssize_t read_backlog(void* entries, std::size_t count);
  ssize_t read_error(fi_cq_err_entry& entry);
  bool is_for_reader(const Completion& completion);
  fi_cq_err_entry entry_for(const Completion& completion);
  void store(const fi_cq_err_entry& entry, void* entries, std::size_t index) const;

  Endpoint& endpoint_ = Endpoint::instance();
  std::size_t entry_bytes_ = 0;
  MultiReceive multi_receive_;
  RemoteMemory& remote_memory_ = RemoteMemory::instance();

  std::mutex mutex_;
  std::deque<fi_cq_err_entry> backlog_;  // at most one for each operation that the caller has begun
  std::atomic<std::size_t> backlog_size_ = 0;
  std::atomic<unsigned> backlog_reads_ = 0;
};

}  // namespace ferry::rank::provider
