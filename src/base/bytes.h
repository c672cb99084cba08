// base/bytes.h: immutable bytes that are cheap to copy, cut and hand to another thread.
#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <utility>

namespace neap {

class Bytes {
 public:
  Bytes() = default;
  explicit Bytes(std::string text) {
    auto owned = std::make_shared<const std::string>(std::move(text));
    view_ = *owned;
    owner_ = std::move(owned);
  }
  // `view` must stay valid and unchanged while `owner` lives.
  Bytes(std::shared_ptr<const void> owner, std::string_view view)
      : owner_(std::move(owner)), view_(view) {}

  [[nodiscard]] std::string_view view() const { return view_; }
  [[nodiscard]] const char* data() const { return view_.data(); }
  [[nodiscard]] std::size_t size() const { return view_.size(); }
  [[nodiscard]] bool empty() const { return view_.empty(); }

  // `part` must lie within these bytes. The result keeps all of them alive.
  [[nodiscard]] Bytes Share(std::string_view part) const { return {owner_, part}; }

  bool operator==(const Bytes& other) const { return view_ == other.view_; }

 private:
  std::shared_ptr<const void> owner_;
  std::string_view view_;
};

}  // namespace neap
