find_package(nlohmann_json REQUIRED)
neap_part(audit USES neap_redis nlohmann_json::nlohmann_json)
