// dlinfo reads and changes the loader's lists without its lock, while another thread's dlopen may
// free them. The only code of ours that the loader will run under that lock is the resolver of an
// indirect function, which dlsym calls. So dlinfo is called from there.
#include "image/guest/loader_search.h"

#include <dlfcn.h>

#include <utility>

namespace ferry::image {
namespace {

struct Question {
  link_map* object;
  std::vector<Dl_serinfo> answer;
};

[[gnu::tls_model("initial-exec")]] constinit thread_local Question* volatile open_question =
    nullptr;

void answer_open_question() {
  Question* const question = open_question;
  Dl_serinfo size{};
  if (question == nullptr || dlinfo(question->object, RTLD_DI_SERINFOSIZE, &size) != 0) return;
  std::vector<Dl_serinfo> answer(size.dls_size / sizeof size + 1, size);
  if (dlinfo(question->object, RTLD_DI_SERINFO, answer.data()) == 0)
    question->answer = std::move(answer);
}

}  // namespace

std::vector<std::string> directories_searched_for(link_map* object) {
  Question question{object, {}};
  open_question = &question;
  [[maybe_unused]] void* const unused = dlsym(RTLD_DEFAULT, "ferry_ask_loader");
  open_question = nullptr;
  std::vector<std::string> directories;
  if (question.answer.empty()) return directories;
  const Dl_serpath* const entries = question.answer.front().dls_serpath;
  for (unsigned i = 0; i < question.answer.front().dls_cnt; ++i) {
    for (const char* part :
         {"/glibc-hwcaps/x86-64-v4", "/glibc-hwcaps/x86-64-v3", "/glibc-hwcaps/x86-64-v2", ""})
      directories.push_back(std::string(entries[i].dls_name) + part);
  }
  return directories;
}

}  // namespace ferry::image

extern "C" {

using Nothing = void();

Nothing* ferry_resolve_ask_loader() {
  ferry::image::answer_open_question();
  return [] {};
}

[[gnu::visibility("default"), gnu::ifunc("ferry_resolve_ask_loader")]] void ferry_ask_loader();
}
