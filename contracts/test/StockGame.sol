// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

/// @title A test double of a stock dispute game, whose status anyone can set.
/// @dev The factory's clone appends the creator, the root claim, the L1 head, the extra data and their length.
contract StockGame {
    uint8 public status;

    // solhint-disable-next-line no-empty-blocks
    function initialize() external {}

    function setStatus(uint8 status_) external {
        status = status_;
    }

    function wasRespectedGameTypeWhenCreated() external pure returns (bool) {
        return true;
    }

    function rootClaim() external pure returns (bytes32) {
        return bytes32(_getArguments()[20:]);
    }

    function extraData() external pure returns (bytes memory) {
        return _getArguments()[84:];
    }

    function _getArguments() private pure returns (bytes calldata) {
        uint256 end = msg.data.length - 2;
        return msg.data[msg.data.length - uint16(bytes2(msg.data[end:])):end];
    }
}
