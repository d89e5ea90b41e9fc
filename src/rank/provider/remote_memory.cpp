#include "rank/provider/remote_memory.h"

#include "rank/provider/info.h"
#include "rank/provider/registry.h"

namespace ferry::rank::provider {
namespace {

constexpr std::uint64_t question_tag = untagged_bit | 1;
constexpr std::uint64_t first_answer_tag = untagged_bit | 2;

}  // namespace

RemoteMemory& RemoteMemory::instance() {
  static RemoteMemory memory;
  return memory;
}

bool RemoteMemory::read(Rank peer, std::uint64_t key, std::uint64_t offset, MutableByteView buffer,
                        void* context) {
  const Question question{key, offset, buffer.size(), first_answer_tag + questions_asked_++};
  const ByteView text = std::as_bytes(std::span(&question, 1));
  if (!endpoint_.try_inject(Lane::tagged, {peer, question_tag}, text)) return false;
  endpoint_.receive(Lane::tagged, {peer, question.answer_tag}, buffer, context);
  return true;
}

bool RemoteMemory::is_answer(const Label& label) {
  return label.tag >= first_answer_tag;
}

void RemoteMemory::serve(const Completion& completion) {
  endpoint_.send(Lane::tagged, {completion.label.peer, question_.answer_tag},
                 registered_memory(question_.key, question_.offset, question_.bytes), nullptr);
  await_question();
}

void RemoteMemory::await_question() {
  endpoint_.receive(Lane::tagged, {.tag = question_tag, .is_standing = true},
                    std::as_writable_bytes(std::span(&question_, 1)), this);
}

}  // namespace ferry::rank::provider
