-- A wrk script that loads the HTTP gateway, and counts only committed payments and answered reads.
-- The accounts 1 to ACCOUNT_COUNT must exist with asset 1 and be funded. As at evening peak, 80% of
-- the payments go to 300 hot accounts.
--
--   wrk -t 8 -c 64 -d 20s --timeout 30s --latency -H "Authorization: Bearer $TOKEN" \
--       -s scripts/http-load.lua $URL -- MODE ACCOUNT_COUNT [BATCH_SIZE]
--
-- MODE is batch, single, read (the current block), cached-read (with min_block) or refund. The last
-- needs the payments order-THREAD-N, with both numbers from 1, and refunds each once.

local HOT_ACCOUNT_COUNT = 300
local threads = {}
local mode, account_count, batch_size, run_nonce
local sequence = 0

function setup(thread)
  table.insert(threads, thread)
  thread:set("thread_index", #threads)
end

function init(arguments)
  mode, account_count, batch_size = arguments[1], tonumber(arguments[2]), tonumber(arguments[3])
  math.randomseed(os.time() * 1000 + thread_index)
  run_nonce = math.random(0, 0xfff)
  success_count = 0
end

-- The ID is a UUIDv7 with a resolution of one second.
local function format_transfer(milliseconds)
  sequence = sequence + 1
  local from = math.random(HOT_ACCOUNT_COUNT + 1, account_count)
  local to = math.random() < 0.8 and math.random(HOT_ACCOUNT_COUNT) or from % account_count + 1
  return string.format(
    '{"id":"%08x-%04x-7%03x-8%03x-%012x","type":"transfer",'
      .. '"legs":[{"from":"%d","to":"%d","amount":"1","asset":1}]}',
    math.floor(milliseconds / 0x10000), milliseconds % 0x10000, run_nonce, thread_index, sequence, from, to)
end

function request()
  local milliseconds = os.time() * 1000
  if mode == "single" then
    return wrk.format("POST", "/v1/payments", nil, format_transfer(milliseconds))
  elseif mode == "refund" then
    sequence = sequence + 1
    wrk.headers["Idempotency-Key"] = "refund"
    return wrk.format("POST", string.format("/v1/payments/order-%d-%d/refunds", thread_index, sequence), nil, "{}")
  elseif mode == "batch" then
    local transfers = {}
    for index = 1, batch_size do
      transfers[index] = format_transfer(milliseconds)
    end
    return wrk.format("POST", "/v1/operations", nil, '{"operations":[' .. table.concat(transfers, ",") .. "]}")
  end
  local query = mode == "cached-read" and "?min_block=1" or ""
  return wrk.format("GET", "/v1/accounts/" .. math.random(account_count) .. query)
end

function response(_, _, body)
  local marker = mode:find("read") and '"balance"' or '"status":"committed"'
  local _, offset = body:find(marker, 1, true)
  while offset do
    success_count = success_count + 1
    _, offset = body:find(marker, offset, true)
  end
end

function done(summary)
  local total_count = 0
  for _, thread in ipairs(threads) do
    total_count = total_count + thread:get("success_count")
  end
  print(string.format("Successes: %d (%.0f per second)", total_count, total_count / summary.duration * 1e6))
end
