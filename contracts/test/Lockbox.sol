// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {Address} from "@openzeppelin/contracts/utils/Address.sol";

/// @title A test double of ETHLockbox for one portal. `migrateLiquidity` has no access control.
contract Lockbox {
    address private immutable _portal;

    error ETHLockbox_InsufficientBalance();
    error ETHLockbox_Unauthorized();

    constructor(address portal) {
        _portal = portal;
    }

    // solhint-disable-next-line no-empty-blocks
    function receiveLiquidity() external payable {}

    function unlockETH(uint256 value) external {
        require(msg.sender == _portal, ETHLockbox_Unauthorized());
        require(value <= address(this).balance, ETHLockbox_InsufficientBalance());
        Address.functionCallWithValue(_portal, abi.encodeWithSignature("donateETH()"), value);
    }

    function migrateLiquidity(Lockbox successor) external {
        successor.receiveLiquidity{value: address(this).balance}();
    }
}
